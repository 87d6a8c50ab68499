# A job that the leader had paused for an error left the status healthy

**Found by** an independent test of the jobs' error boundaries, by a model.

**How it showed.** Under a memory limit, the leader paused one of two jobs. `padsum status` said "healthy" and "paused", so no alert fired, and only its JSON had the reason.

**Cause.** The error was only the job's reason for waiting, and no problem.

**Fix.** It is the problem `job_failed`. Only the leader that has paused the job knows the error; after a failover the job is merely paused.

**Test.** `tests/coordinator/monitoring/test_verdict.py`.
