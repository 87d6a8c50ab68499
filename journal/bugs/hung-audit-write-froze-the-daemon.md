# A hung write of the audit log froze the daemon

**Found by** an independent test of the operator's tools, by a model, from a recorded lead. With all writes in its bundle blocked, a coordinator answered nobody, and still ran 30 s after SIGTERM.
With only `data/` blocked, it reported its disk and exited after 8 s. By default both are on one disk.

**Cause.** `AuditLog.record` wrote on the event loop.

**Fix.** A thread writes the events. The caller still waits, because `padsum verify` relies on each event preceding its effect, but for at most 5 s. Until the writer has caught up, 1,024 further events
wait in memory, and later ones are counted as lost, as on a full disk. Writing without any wait was rejected, since each SIGKILL would then lose evidence.

**Cost.** An event takes 150 to 270 µs instead of 25 to 75 µs (three runs of 300 events each on four cores of a shared machine, idle and with eight busy processes). The first hung write still stops the event loop for 5 s.
A crash during a stall loses the waiting events, which `verify` takes for missing evidence.

**Test.** `test_hung_write_blocks_no_caller_and_its_backlog_is_stored_in_order`.
