# An entry whose commit was never recorded moved to `replaced/`

**Found** by a model that reviewed the order of logs, and shown in the simulation. A disk crashed between a commit and its marker, and all others were restored to just before that entry.
When it joined, the entry counted as unconfirmed and was replaced. Hospitals that connected later stopped the rounds, and `padsum recover` gave the entry up.

**Cause.** That disk equals one with an entry that was never committed. Keeping such an entry was rejected: after an ordinary failover, a job command that the operator has seen fail would take effect later.

**Fix.** Two parties can know that the entry was committed.

- *Hospitals* hold only committed entries. If one misses an entry in a replica's `replaced/`, and that replica's log has no work after the fork, the replica takes the entries back. To its peers that looks like a restart with
  another disk, which they already handle: the leader yields. Delaying the admission until hospitals have connected was rejected, because a restart of all replaces the entry without any admission.
- *The operator* has had a reply. A job command now returns only once all running coordinators have recorded the commit, or after 2 s.

**What cannot be fixed.** A coordinator that crashed before it heard of the commit, whose disk is the only one left, and whose entry no hospital has seen, holds nothing that tells the two cases apart. The entry stays in `replaced/`.

Two histories give the coordinators the same disks in the same order. First all start without the entry, and then one returns with it, unconfirmed:

| History | Old disks | Required |
|---|---|---|
| The entry was committed, and all three disks were rolled back to just before it | 3 | Keep it |
| It reached only the leader's disk and the command failed. That disk was rolled back, and later put back | 1 | Drop it: the operator has since seen, from a complete log, that it took no effect |

Any rule treats both alike, and the second is within the minority of old disks for which every answer must hold.

**Failed attempt.** An unconfirmed entry of an earlier generation outranked a log with the same committed work. That kept the entry in the first history, and revived the failed command in the second.

**Cost.** A job command takes up to one more report interval of 0.25 s. The exhaustive search has no step for taking entries back; it covers restarts with a spare disk.

**Tests.** `test_last_job_change_stays_although_its_only_disk_has_crashed_at_once`. The two histories are
`test_job_change_moves_to_replaced_if_its_only_disk_has_not_recorded_the_commit`, and `test_job_change_that_was_never_committed_does_not_return_with_an_old_disk`.
