# A replica that missed a prune deleted its only model

**Found** by an independent test of leads from the code, by a model.

**Symptom.** A coordinator was down during a prune, and heard the leader before it had caught up. Its 61 blobs fell to 1. After
the other disks were lost, `padsum recover` succeeded from its log, and `export` and every job command failed.

**Cause.** The leader's `pruned_index` arrived in a heartbeat and released every blob up to the replica's own end, so that a full disk
could make room. Nothing checked that the disk was full, that the logs agreed, or that the replica held a later checkpoint.

**Fix.** `replication/pruning.py` deletes only before a checkpoint of the replica's own log whose blobs it has just read from the device.
The last checkpoint and aggregates of an earlier job stay until a committed blob with that model's digest is intact too. A peer's prune counts
only on a full disk, and only for a prefix that the peer confirms by hash.

A full replica without a later checkpoint of its own can now delete nothing, which would have broken the existing test of a replica
that cannot catch up. So the prune's checkpoint may be written into the 96 MiB reserve.

**Cost.** A prune reads one checkpoint and the archived models again. A full replica whose only checkpoint is the job's first model, and whose
reserve cannot hold the next one, needs more space.

**Tests.** `tests/replication/test_pruning.py`, and the simulation's check of blobs.
