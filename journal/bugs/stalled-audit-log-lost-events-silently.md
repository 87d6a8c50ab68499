# A stalled audit log lost its events without a trace

**Found by** a check of the audit log's writer thread, by a model that did not write it. With the writes in `audit/` blocked at the leader and a follower, 60 rounds were saved.
Both then exited on SIGTERM with code 0, and had logged nothing. After their restart, `padsum verify` showed P3 as `held`, without a gap. Before the thread, such a daemon froze, and so had no effect without its event.

**Cause.** The backlog and the count of lost events were only in memory, and the next process continued the hash chain. A restart with a full disk lost the count in the same way, also in 0.5.0.
Hospitals and coordinators never closed the log, so they dropped even a backlog that a slow disk would have stored.

**Fix.** A stall is logged, and a key server reports it at once. While events are neither stored nor counted, `data/audit-incomplete` exists, and the next process turns it into an `EventsLost` with `count=0`.
All daemons close the log, which waits 5 s for the backlog. Recording a loss after every unclean exit was rejected: a SIGKILL loses no event, and would make every such history incomplete.

**Cost.** A stalled daemon exits 5 s later. If `data/` cannot create the empty file either, the loss leaves no trace, as after a power failure.

**Test.** `test_next_process_records_the_loss_of_the_last_events`.
