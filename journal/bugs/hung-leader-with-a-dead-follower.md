# A leader's hung disk and a dead follower paused the rounds

**Found by** an independent test of the replication, by a model. With five coordinators and `rounds.interval_s = 4`, a follower was killed
as the leader's fsync began to hang. No round was saved for 23 s, against 4.1 s without the kill. An interval of 0.1 s did not show it.

**Cause**, from reading the code. `_get_commit_limit` lets the follower's exclusion wait for the leader's own disk. That blocks the next round
and the handover until the write times out after 20 s.

**Fix.** A leader resigns if its own disk blocks, for one failure timeout, a commit that a majority has stored. That replaces the special case that
ended a handover's drain. The commit rule is unchanged: the voters follow from the control entries on the leader's disk, so relaxing it could lose a saved round.

**Test.** `test_rounds_continue_on_three_of_five_coordinators_if_the_leaders_disk_hangs` in `tests/simulation/test_hung_replicas.py`.
