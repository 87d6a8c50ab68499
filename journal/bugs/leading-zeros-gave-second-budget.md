# 0000001A and 1a had a lifetime budget each

**Found by** an independent test of the privacy promises, by a model. With stable IDs, 200 patients reached an epsilon of 11.2 under a limit of 8,
while the status said 7.61.

**Cause.** `normalize_id` removed leading zeros only from an ID that was all digits.

**Fix.** The canonical form of any ID has no leading zeros. The hashes that 0.5.0 has stored cannot be converted, so an import also stores those of
[the ID's other paddings](../decisions/patient-aliases.md). An ID with one spelling keeps its split.

**Cost.** 256 bytes per image. For 100,000 patients whose IDs are no numbers, 9 s more per import, and 0.7 s per admission and status (one run, on shared cores).
A repeated import reads each DICOM header again, because the cache no longer has a hash of the ID.

**Tests.** `test_other_leading_zeros_give_no_second_budget`, and `test_hashes_are_those_that_release_0_5_0_has_stored`, whose values 0.5.0 has computed.
