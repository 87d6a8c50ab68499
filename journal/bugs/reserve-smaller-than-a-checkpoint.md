# A full coordinator could not follow a prune if a checkpoint exceeded its reserve

**Found** by a model's reading of the pruning, and then shown on a store with a small disk.

**Cause.** A replica deletes aggregates only before a checkpoint that it holds. If it fills up between two checkpoints, the next one must fit into the reserve, which was always 96 MiB.

**Fix.** The reserve is at least three times the largest of the last 512 blobs. One write can cross it, and an aggregate and a checkpoint then still fit.

**Cost.** With blobs above 32 MiB, a disk counts as full earlier. The first checkpoint of a much larger job can still need more space.

**Test.** `test_full_replica_has_room_for_the_large_checkpoint_of_a_missed_prune`.
