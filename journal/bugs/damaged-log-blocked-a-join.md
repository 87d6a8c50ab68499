# A replica never joined if the log that a recovery gave up had a damaged segment

**Found** by reading, in an independent test of the recovery by a model, and then shown with real replicas.

**Cause.** The replica must read its own entries to find the fork and to archive them. No peer can repair a segment of a log that was given up.

**Fix.** Once it is admitted by a log that lacks its last work, it ends its own log before the first damaged segment, and keeps the remaining bytes in `replaced/`. It does not vote then, so this equals an older disk.

**The only newest log.** If that has a damaged segment which no peer holds, nobody can copy it. In the simulation the coordinators then started a generation every 2 s without end,
the status said "electing a leader", and `padsum recover` changed nothing. Reports now carry the last damaged segment. If no majority has passed it, the replicas wait, and the status names
the file and both remedies. Only damage that [cannot be corrected](entries-behind-a-damaged-frame.md) leads there.

**Tests.** `test_replica_joins_although_the_log_that_a_recovery_gave_up_has_a_damaged_segment` and `test_advice_works_if_the_only_newest_log_has_a_damaged_segment`.
