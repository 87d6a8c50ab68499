# An entry whose write had been cancelled was overwritten without a copy

**Found** by seed 910705 of the simulation, one of 2,000.

**Cause.** A follower won an election while it stored the former leader's saved round. The cancellation took effect after the write, so the entry was on disk but not in memory,
and the next write replaced it without moving it to `replaced/`. That replica had not acknowledged it, so no commit relied on this copy.

**Fix.** A completed write extends the log in memory also if its caller is cancelled. Promises and admissions already wait for the end of a cancelled write.

**Test.** `test_entry_of_a_cancelled_write_is_archived_before_its_replacement`.
