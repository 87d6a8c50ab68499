# A clock that was ahead cost a second recovery

**Found** by the simulation's recovery property, and shown on real processes by an independent test of the admitted limits, by a model.

**Symptom.** A coordinator returned after `padsum recover` with a lost entry that was dated an hour ahead. All rounds stopped until a second recovery, which ended the new job too.

**Cause.** A recovery had to follow a lost entry by term, ID and time, even while the running processes showed that nothing else could have been committed.

**Fix.** Each process reports whether a majority has run without a break since the recovery. A leader that has this, and has confirmed its term after it saw the entry, ignores the time, also for a hospital's entry.
[The proof](../../docs/replication-proofs.md#a-forced-recovery) has the conditions. Three simpler rules were dropped on paper:

| Rule | Counterexample |
|---|---|
| The leader's generation is the forced one | A deposed leader could admit a replica with later work. It also ends at the first failure of etcd |
| Any forced generation passes the flag on | If its first entry was never committed, the flag vouches for an earlier recovery |
| Quorums need not be compared | Two old disks of three and the other three of five can both commit |

**Cost.** One field in a replica's report. Release 0.5.0 never sets it, so such a leader waits as before.

**Tests.** `tests/simulation/test_wrong_clocks.py`.
