# `padsum verify` reported violations for a correct deployment

**Found** by an independent test of the monitoring, by a model. With overlapping rounds, 8 of 50 checks of a running deployment
reported P1, and 53 of 90 copies P3. A prune during the copy gave lost rounds.

**Cause.** Any event of a later round was taken as proof that a log was complete for an earlier one, which holds only without
overlap.

**Fix.** A hospital's log is complete up to the last version that it saw, or four plans back. A replica is current for a round
once a later one has ended.

**Still open.** A prune between the copies of `log/` and `blobs/`, and rounds that an operator gave up with `padsum recover`.
Treating every missing prefix of aggregates as a prune was rejected: it would turn a real loss of all aggregates into missing
evidence.

**Test.** `test_log_that_ends_within_overlapping_rounds_gives_no_violation`,
`test_replicas_that_were_copied_within_overlapping_rounds_give_no_violation`, and two expected failures beside them.
