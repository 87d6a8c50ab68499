# An entry whose commit was never recorded moved to `replaced/`

**Found** by a model that reviewed the order of logs, and shown in the simulation. A disk crashed between a commit and its marker, and all others were restored to just before that entry.
When it joined, the entry counted as unconfirmed and was replaced. Hospitals that connected later stopped the rounds, and `padsum recover` gave the entry up.

**Cause.** That disk equals one with an entry that was never committed. Keeping such an entry was rejected: after an ordinary failover, a job command that the operator has seen fail would take effect later.

**Fix.** Two parties can know that the entry was committed.

- *Hospitals* hold only committed entries. If one misses an entry in a replica's `replaced/`, and that replica's log has no work after the fork, the replica takes the entries back. To its peers that looks like a restart with
  another disk, which they already handle: the leader yields. Delaying the admission until hospitals have connected was rejected, because a restart of all replaces the entry without any admission.
- *The operator* has had a reply. A job command now returns only once all running coordinators have recorded the commit, or after 2 s.

**What cannot be fixed.** A coordinator that crashed before it heard of the commit, whose disk is the only one left, and whose entry no hospital has seen, holds nothing that tells the two cases apart. The entry stays in `replaced/`.

**Cost.** A job command takes up to one more report interval of 0.25 s. The exhaustive search has no step for taking entries back; it covers restarts with a spare disk.

**Test.** `test_last_job_change_stays_although_its_only_disk_has_crashed_at_once`.
