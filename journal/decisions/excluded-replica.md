# An excluded replica does not stand in

**Problem.** With three coordinators, rounds wait if a voter's disk fails while the excluded one catches up, although two disks are then healthy and current. An independent test by a model showed that on real processes.

| Option | Verdict |
|---|---|
| Let the leader and the returned replica commit | Loses commits with one old disk. `test_one_old_disk_loses_commits_only_if_an_excluded_coordinator_stands_in` plants this, and sees the loss |
| Let the failed voter's process agree in memory | It forgets that at a restart, so the same history applies |
| Let the hospitals veto the old log | They need not have seen a job change, and their disks may be old |
| End the exclusion at the admission | Safe, and once built; `38b75df7` undid it. A restart of either voter then waited for a joiner that was silent or stuck in a write. It does not help if the disk fails before the admission |
| The same, but one voter that kept running may vouch that the joiner has not voted | Not built. It needs a new entry type and the voter's consent to each join, and a restart of both voters would still wait for the joiner |
| **Wait for the disk's replacement, which may be empty** | Kept |

[The proof](../../docs/replication-proofs.md#why-an-excluded-replica-cannot-stand-in) shows that no rule has all three of: the voters restart without the excluded replica, one old disk loses nothing, and the excluded replica stands in.
So ending the exclusion earlier only trades this wait for another. `test_both_voters_restart_without_an_excluded_coordinator_that_was_catching_up` runs the proof's first history. The two tests replace the expected failure.
