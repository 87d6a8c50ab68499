# `padsum verify` reported promises as held without their evidence

**Found** by an independent test of the monitoring, by a model. With every replica's files deleted, P3 held. With one hospital's
log deleted, P2 and P4 held.

**Cause.** The count of copies was skipped if no replica was found, and nothing compared the saved lists with the logs that were
found.

**Fix.** Both are missing evidence.

**Cost.** A check of audit logs alone now shows P3 as `incomplete`.

**Test.** `test_live_deployment_without_any_replica_does_not_show_p3`,
`test_live_deployment_without_a_participants_log_does_not_show_p2_and_p4`.
