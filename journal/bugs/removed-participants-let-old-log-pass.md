# An old log passed after the participants of its lost rounds were removed

**Found** by a model that reviewed the witnesses' quorum, and filed as a limit without a trial. Another model then showed it on real processes.

**Symptom.** 12 of 24 hospitals saved rounds, and the job was stopped. All coordinators returned from snapshots, and the operator removed those 12, which stayed down.
The other 12 verified the old log, and the stopped job resumed on it. The same happened if the 12 participants were enrolled after the snapshots, although the operator had published that roster again.

**Cause.** The quorum counted removed hospitals as absent, but was capped at the number of members, so that it could always be reached. It also went by the log's roster
even if the coordinator had seen a later one, and counted no removal in a log without work.

**Fix.** The quorum has no cap, and covers the latest known roster. If it cannot be reached, the status says so and names `padsum recover --accept-log`.
A roster that no present node has seen cannot count. That was first filed as a limit, but [rounds can wait for its witnesses](enrolment-let-old-log-pass.md).

**Cost.** After the removal of `min_participants` hospitals or more, with no round or job change since, a restart of all coordinators needs `--accept-log`.

**Tests.** `test_remaining_hospitals_do_not_verify_snapshots_after_the_removal_of_a_whole_round`, and `tests/coordinator/test_witnesses.py`.
