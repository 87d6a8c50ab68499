# `padsum verify` reported violations for a correct deployment

**Found** by an independent test of the monitoring, by a model. With overlapping rounds, 8 of 50 checks of a running deployment
reported P1, and 53 of 90 copies P3. A prune during the copy gave lost rounds.

**Cause.** Any event of a later round was taken as proof that a log was complete for an earlier one, which holds only without
overlap.

**Fix.** A hospital's log is complete up to the last version that it saw, or four plans back. A replica is current for a round
once a later one has ended.

Two more causes were fixed later. *A prune between the copies of `log/` and `blobs/`* is in no copied log. Treating every missing prefix of aggregates as a prune was rejected: it would turn
a real loss of all aggregates into missing evidence. The check now reads the replica's `progress` after a blob is found missing, since a replica records its prune there before it deletes. A copy without
that file cannot show a loss before its last checkpoint, which is then missing evidence. A marker file in `blobs/` was considered and dropped, because a copy can also pass it before the prune begins.
*Rounds that an operator gave up* are those between the last saved round, or the model that the job returned to, and the ID of a forced recovery. They are now counted among the limits, and the log
of a coordinator that has missed the recovery is not compared with the others.

**Limit.** A replica with a full disk may fail to record its prune first, and so can still be reported while it deletes.

**Tests.** `test_log_that_ends_within_overlapping_rounds_gives_no_violation` and the tests after it in `tests/audit/test_evidence.py`.
