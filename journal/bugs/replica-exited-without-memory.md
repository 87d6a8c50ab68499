# A coordinator that lacked memory in replication exited

**Found** by an independent test of the error boundaries, by a model.

**Symptom.** A follower that could not start a thread for a write exited. Followers without memory for a new job's model cost the leader its term.

**Cause.** The store treated only an OSError as a failed read or write, and RPC only a malformed message as a failed call. After a failed staging, the leader proposed the entry anyway, and all later ones waited behind it.

**Fix.** A lack of memory or of a thread fails that read, write or call. A blob that no majority has staged in four attempts is refused before its entry is proposed, as with full disks.
Python's thread pool queues a call before it starts the thread, so a failed write could have run later, over a newer one; it is now withdrawn.

With both followers limited to 30 MB more than they used, a start of 40 MB was refused, and a small job saved a round in each of its intervals (one run).

**Not covered.** A MemoryError within the state machine still stops the process, since its state may be half changed.

**Tests.** The last three of `tests/replication/test_store.py`, and `test_term_survives_a_large_blob_that_no_follower_can_take`.
