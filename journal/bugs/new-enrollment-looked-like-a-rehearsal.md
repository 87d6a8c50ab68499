# A site's new enrollment looked like a rehearsal

**Found by** an independent check of the fixes to the sites' budgets, by a model.

**How it showed.** During a job, `member add --new-site` replaced a site's bundle. A spare bundle then joined the job beside the new one, and sent 22 updates from the same patients while that sent 32.

**Cause.** A [late hospital joins a job that two other IDs have open](../decisions/shared-data-sets.md), unless one is a declared successor. A later enrollment succeeds the earlier ID without a declaration, and so had no marker.

**Fix.** A copy that another one precedes counts as a successor too. That needs no marker, so it also covers the copies of 0.5.0.

**Test.** `test_spare_bundle_takes_no_new_enrollment_of_the_site_for_a_rehearsal` in `tests/hospital/test_ledger_copies.py`.
