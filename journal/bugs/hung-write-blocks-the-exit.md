# A server with a hung write does not exit on SIGTERM (open)

**Found by** an independent test of the replication, by a model. A follower whose fsync hung had not exited 75 s after SIGTERM.

**Cause.** `ReplicaStore.run_in_thread` and `close` wait for a running write without a timeout. So do coordinators and key servers for a write of `roster.json`.

**Why it is open.** No fix has been tried. A timeout alone would release the directory lock while the write can still complete, and Python joins
the thread at exit. The process would have to end with `os._exit`, which an uninterruptible wait in the kernel still delays.

**Test.** `test_cancellation_closes_the_store_although_a_write_hangs` in `tests/replication/test_store.py`, expected to fail.
