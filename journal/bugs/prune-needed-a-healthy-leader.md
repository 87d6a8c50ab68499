# A prune hung with its leader's disk, and failed for one job on full disks

**Found** by an independent test of the log, by a model.

**Symptom.** `padsum prune` did not return in 200 s while the leader's disk hung and another coordinator led. With `--job` on full disks, it failed with the advice to prune.

**Cause.** The prune first wrote the job index, without a timeout and outside the term. The command resolved `--job` with a client that needs a leader.

**Fix.** The prune ends with its term and goes to the next leader, and the index's write has the timeout of other writes. No second write starts behind a hung one. `--job` is resolved like a query, from the newest log that answers.

**Cost.** Without a leader, resolving `--job` takes 15 s.

**Tests.** `test_prune_ends_once_the_hung_disk_of_its_leader_counts_as_stalled`, and `tests/cli/test_prune_without_leader.py`.
