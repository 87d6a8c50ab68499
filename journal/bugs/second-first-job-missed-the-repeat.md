# A job that waited for the statistic trained unwhitened after its repeat

**Found by** an independent test of concurrent first jobs, by a model.

**How it showed.** Two first jobs ran, on 16 hospitals and on 13 of them. An outage of the coordinators, or the restart of six hospitals, lost the larger job's closed centering round.
That job repeated it within seconds. The smaller one had given up by then, and trained unwhitened to its end.

**Cause.** A job waited for another only while that one's centering round was active. Afterwards its sites could release nothing new, and its own cohort lacked listed sites, so it saw nothing to wait for.

**Fix.** A job also waits if the cohort of another running job that needs the same statistic covers the lost list. That wait has the job's own deadline, since the other job may be blocked for any time.
Waiting after every lost release would have been simpler, but delays each later job on a smaller cohort for nothing.

The first version passed its test and still failed on real processes: the job had used up its deadline while it waited for the lost round's timeout.
So the deadline restarts when the wait for another job's round ends, and the test now starts the job during that round.

**Cost.** If the repeat fails, or a site is absent after the other job's round is lost, such a job starts its training up to `rounds.timeout_s` or one interval later.

**Test.** `test_job_without_a_listed_site_awaits_the_repeat_of_another_job`.
