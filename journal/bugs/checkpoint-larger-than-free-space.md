# A replica without room for a checkpoint counted as healthy

**Found** by an independent test of durability, by a model.

**Symptom.** With 104 MiB free and a checkpoint of 112 MB, it showed as a follower, was accepted for a handover, and fetched the checkpoint without end at 100 MB/s.

**Cause.** The reserve was fixed, and a probe of 1 MiB cleared each write error. A replica without space also fetched blobs before it refused them.

**Fix.** A failed write raises the reserve by its size until nothing has been refused for 15 s. Without space, a replica fetches records only, and stops at the first that needs a blob.
The leader then read 1 MB/s.

**Cost.** After a withdrawn entry that did not fit, the replica counts as full for up to 15 s.

**Test.** `test_replica_without_room_for_a_blob_stays_full_and_fetches_it_once` in `tests/replication/test_pruning.py`.
