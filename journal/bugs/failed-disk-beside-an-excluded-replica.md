# A failed disk beside a returning coordinator stopped the rounds

**Found** by an independent test of the replication, by a model. The last three rows came from simulations of the same kind of fault.

**Symptom.** Of three coordinators, one had returned and was copying the log when the leader's disk failed or hung. Rounds stopped,
`padsum recover` refused, and the status advised a prune.

| Cause | Fix |
|---|---|
| An exclusion ended only after the catch-up, and that entry needs a majority of the remaining voters | none; see below |
| A leader that could not commit for lack of voters refused a recovery | it reports that, and then accepts one |
| Every write error counted as a full disk | the state `disk failing`; the status names the coordinator that is awaited |
| If only the log's files failed, each probe declared the disk writable again, which also undid a recovery's permit | repeated failures delay the probe, by up to 30 s |
| A proposer whose read hung blocked the generation indefinitely, since only writes had a timeout | such a read stalls the disk, and the proposer counts as absent |
| A joiner waited 45 s for a source whose disk was known to be stalled | that source refuses after 5 s |

**Undone:** ending the exclusion at the admission. [Restarts then waited for the joiner](restart-waited-for-a-joiner.md).

**Rejected:** counting the excluded replica for the entry that ends its exclusion. If B and C commit without A, then A's disk and an old
disk of B both say that C is excluded, and pass as a complete log. One old disk would lose saved rounds.

**What remained.** If the disk fails before the catch-up ends, rounds wait for its repair, an empty disk or `padsum recover`, as after a crash of
that coordinator. The status names these remedies. The other voter holds every commit, so the recovery loses no saved round.

**Tests.** `tests/simulation/test_failed_disks.py`. With an excluded joiner,
`test_returned_coordinator_that_is_still_copying_replaces_the_failed_disk_of_the_leader` is expected to fail.

That case is now [a proved limit](../../docs/replication-proofs.md#why-an-excluded-replica-cannot-stand-in).
