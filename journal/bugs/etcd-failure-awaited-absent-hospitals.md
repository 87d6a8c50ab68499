# After a failure of etcd, rounds waited for absent hospitals

**Found** by an independent test of [the full quorum](../decisions/unverified-logs.md#the-full-quorum), by a model. That change caused it, and it was never released.

**Symptom.** 12 of 24 hospitals were down, and the others saved rounds. Two etcd members crashed, and no coordinator restarted. Rounds stopped until `padsum recover --accept-log`.

**Cause.** Every new generation was unverified. That had delayed no round while the quorum was at most `min_participants`.

**Fix.** A replica remembers, for its incarnation, that a log has passed. A generation passes if a majority of its members report that. Each commit is on a disk of one of them:
it has either stored the entry, or has caught up later with a verified log. One survivor is not enough, since the others may have saved rounds without it and then lost them.
So rounds still wait after a restart of a majority, or of one coordinator while another is down, if `min_participants` or more hospitals are away.

**Test.** `test_new_generation_awaits_the_hospitals_only_after_a_restart_of_a_majority` in `tests/simulation/test_witness_quorum.py`.
