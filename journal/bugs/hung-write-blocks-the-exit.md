# A server with a hung write did not exit on SIGTERM

**Found by** an independent test of the replication, by a model. A follower whose fsync hung had not exited 75 s after SIGTERM.

**Cause.** `ReplicaStore.run_in_thread` and `close` wait for a running write without a timeout. So do coordinators and key servers for a write of `roster.json`.

**Fix.** A timer thread ends the process with `os._exit` 8 s after its drain. A timeout alone would release the directory lock while the write can
still complete, and Python joins the thread at exit. One deadline from the signal would have had to exceed the longest drain, 80 s, also for a follower.

**Limit.** An uninterruptible wait in the kernel still delays the end of the process.

**Test.** `test_daemon_with_a_hung_write_exits_on_sigterm_after_its_drain`. It replaces an expected failure that demanded the unsafe timeout in the store.
