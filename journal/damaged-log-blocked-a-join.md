# A replica never joined if the log that a recovery gave up had a damaged segment

**Found** by reading, in an independent test of the recovery by a model, and then shown with real replicas.

**Cause.** The replica must read its own entries to find the fork and to archive them. No peer can repair a segment of a log that was given up.

**Fix.** Once it is admitted by a log that lacks its last work, it ends its own log before the first damaged segment, and keeps the remaining bytes in `replaced/`. It does not vote then, so this equals an older disk.
If the newest log itself has a damaged segment that no peer holds, nobody can copy it. That stays so: stop that coordinator, and run `padsum recover`.

**Test.** `test_replica_joins_although_the_log_that_a_recovery_gave_up_has_a_damaged_segment`.
