# A refused job change was committed later, and a committed one was reported as failed

**Found** by an independent test of durability, by a model.

**Symptom.** `job stop` exited with "waiting for disk space", and the job stayed paused. A restart of the followers then stopped it.
In another run, `job start` exited with 1 for a running job, because the leader's own disk hung.

**Cause.** The leader withdrew the entry from memory only. It stayed on its disk, an idle cluster wrote nothing over it, and the next generation committed it.
The second error came from the wait for the leader's disk, after the commit.

**Fix.** After a withdrawal the leader commits a `TermStarted` as soon as it can, whose higher ballot supersedes the entry. The command reports an unknown outcome
for an entry that was sent and not committed, and success for a committed one.

**Cost.** One more entry per withdrawal.

**Tests.** `test_withdrawn_entry_is_not_committed_by_a_later_generation`, `tests/simulation/test_outcomes.py`.
