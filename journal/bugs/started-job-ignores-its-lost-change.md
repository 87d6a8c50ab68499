# A started job ignores a change that a recovery has lost

**Open. No fix was built or tried.** Found by [an independent check of the manual's caveats](../decisions/check-of-four-caveats.md#a-lost-change-to-a-queued-job), by a model, in a test of the leader alone.

**How it showed.** A queued job is stopped or updated after a backup, and a recovery loses that change. If the hospitals that have received it return only after the job's start, the job goes on unchanged at the others.

**Cause.** `has_lost_change` looks only at queued jobs, and a hospital reports `offered_revisions` only for a job without logged costs.

**The fix to try.** Record in the log the revision with which a recovered job has left the queue. A hospital keeps reporting an offer's revision or stop from before the recovery, also once the job has costs.
The leader ends a running job if a report has a stop or a higher revision than the recorded one. It must tell these from updates after the recovery, which reuse the lost revisions' numbers.
That changes the log and the meaning of a report, so it needs tests with mixed versions and on a real cluster. The rounds before the hospitals' return would still run.
If the recovering bundle has made the lost update, `recover` could use its record to keep the job from starting. That case is known from reading, and has no test.

**Test.** `test_started_job_ends_if_returning_hospitals_report_its_lost_change` in `tests/coordinator/test_lost_starts.py`, which is expected to fail.
