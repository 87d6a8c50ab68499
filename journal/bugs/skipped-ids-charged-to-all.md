# Restarts of the coordinators spent an absent site's budget

**Found by** an independent test of the admitted weaknesses, by a model. A site that had never connected refused its first job, after three restarts of the coordinators in the job before.

**Cause.** A new leader skips the round IDs that the last one may have opened. The model counted every gap as an abandoned round, for every hospital.

**Fix.** A saved round records the log's count of abandoned rounds. Those are still charged to all. The other IDs were never closed, so no upload to them was unmasked; they are charged only to hospitals that the job has listed.

**Cost.** One optional field in `RoundSaved` and one in model format 4.

**Test.** `test_site_that_no_round_lists_is_charged_for_abandoned_rounds_but_not_for_skipped_ids`.
