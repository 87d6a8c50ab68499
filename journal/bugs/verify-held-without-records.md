# `verify` said "held" without the hospitals' records

**Found by** an independent test of recorded histories, by a model.

**How it showed.** After the hospitals' power failure, P2 and P4 were "held", although no hospital had a record of 52 of 75 saved rounds.

**Cause.** Both promises had a gap only for a hospital without any log.

**Fix.** They have one for each saved round that lists a hospital whose log lacks its upload.

**Cost.** None.

**Test.** `test_lost_end_of_one_hospital_log_leaves_its_pads_and_versions_unchecked` in `tests/audit/test_evidence.py`.
