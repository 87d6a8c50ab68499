# `padsum prune` freed nothing on full disks, or after a restore

**Found** by independent tests of the operator's tools and of leads from the code, by models.

**Symptoms.** With a short earlier job and full disks, it said that no round had a checkpoint, and rounds stayed stopped. After a restore over an
earlier prune, it reported success and deleted nothing.

**Causes.** A prune never passed a job whose last model was not archived, and archiving needs space. And `replica/progress` kept the
index that another log had reached.

**Fix.** A replica deletes around such a job's last checkpoint and aggregates, which makes room for the archive. `progress` names its checkpoint by hash and is ignored for any other
log; a restore and a replacement of committed entries reset it.

Deleting ahead of the commit was a lead of its own. It now happens only if the commit has failed or no leader exists, and only before a checkpoint that a majority holds,
so a diverged replica keeps its rounds. It is recorded in `progress`, and the leader then commits the prune by itself. At first only a leader that had itself deleted did so.
An independent test, by a model, filled both followers with other data: the command reported a plain failure, and a later handover completed the prune. Now any member's deletion counts, and the command reports an unknown outcome.

**Cost.** The first start after the upgrade repeats the scan of all pruned entries. If the command is interrupted after it has freed a follower, that follower
does not fetch those blobs again.

**Tests.** `tests/replication/test_pruning.py`, and `test_leader_commits_a_prune_for_which_a_disk_was_freed`.
