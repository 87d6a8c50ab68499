# The removal of one hospital let a queued job run again after a recovery

**Found by** an independent test of the fixes to the job log, by a model.

**How it showed.** 12 of 24 hospitals ran a job that the backup had as queued. After the recovery, only the other 12 connected, and the job rightly waited
for one more. The operator removed one absent hospital, and the job started again with an epsilon of 0.

**Cause.** The job waits until its silent hospitals are too few for a round, but only the current roster's members counted. Each removal lowered
the number of required reports, although the removed hospital may have been in the lost rounds.

**Fix.** Every ID of the cohort that the authority has ever issued counts as silent, unless it reports. No job awaits more than all of its members.

**Cost.** The roster does not tell when a hospital was removed, so after a recovery a queued job awaits one more hospital for each earlier removal too.

**Test.** `test_removed_hospitals_count_as_silent_until_every_member_has_reported` in `tests/coordinator/test_lost_starts.py`.
