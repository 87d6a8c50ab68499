# Jobs that waited for hubs kept the leader busy

**Found by** an independent test of the planner's fixes, by a model, after another had seen a leader at 100% CPU with 128 waiting jobs.

**How it showed.** With one of two hubs stopped and 128 jobs, the leader took 77% of a core. With missing contributors instead, it took 11 to 18%.

**Cause.** The new wait for hubs ran the planner twice per second and job. The wait for contributors shares ten decisions per second among all jobs.

**Fix.** Both waits use that limit, and the leader takes 15%. A hub that reconnects is an event, so the jobs decide at once.

**Cost.** The end of a suspension is no event. With 128 jobs, a job may notice it up to 13 s later.

**Test.** `test_jobs_that_wait_for_hubs_share_a_limit_on_their_decisions` in `tests/scheduling/test_planner_limits.py`.
