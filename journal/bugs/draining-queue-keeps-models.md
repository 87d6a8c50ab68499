# A draining queue kept the model of every finished job

**Found by** an independent test at the documented limits, by a model.

**How it showed.** After 20 queued jobs of 32 MB had run, an idle coordinator had at least 867 MB, against 416 MB if the same jobs were started one by one. It loaded them all again after a restart.

**Cause.** Coordinators hold the model of every started job in the log's state, and only a submission evicted ended jobs from that.

**Fix.** Every change of a job evicts them, so also the start of a queued job and a stop. That is a rule of the log, which all replicas must share, so it applies from cluster version 2 on.
A submission could evict any ended job, since the new one took over the highest version and round ID. A queued job has those of its submission, so the jobs that hold them stay; hospitals would otherwise refuse the log as older than their own.
So do the latest job, finished jobs that can still be extended, and those that a recovery has ended. Sites get an evicted job's model [from the archive](last-model-of-an-evicted-job.md).

Unloading the models without changing the state would have needed no cluster version. But the leader, the status and every job change wait for the model of a job that the state has.

**Cost.** None measured.

**Test.** `test_draining_queue_keeps_only_the_last_ended_jobs` and the next test in `tests/protocol/test_log_jobs.py`.
