# The dashboard mixed the leader's figures with an older history

**Found** by a check of the dashboard in a browser, by a model.

**Symptoms.** The previous job's charts appeared under a new job, and stayed at a follower with a full disk, where its rates looked live. A finished job showed a training rate
without a leader. "Key per update" did not say that it covers all jobs. A tab that returned from the background showed old data as live for 3 s.

**Cause.** The snapshot is the leader's and the history is local, and the page never compared them. It measured staleness only from the start of a request.

**Fix.** The page uses a history only if its last job is the snapshot's and the coordinator is not behind. Rates need a leader, the label says "all jobs", and a visible page is out of date 4.5 s after its last reply.

**Cost.** A coordinator that is behind shows no charts and no job list.

**Tests.** Two browser tests in `tests/cluster/test_dashboard.py`, which alter the snapshot or the clock. The full disk itself was not reproduced.
