# A restore omitted the rounds from which a damaged model follows

**Found** by an independent test of the replication, by a model.

**Symptom.** After a prune, one flipped bit in a backup's last checkpoint made `padsum recover` and all job commands refuse, although
the restore had promised an earlier model. One in an archived model failed every later backup, and that job's export from the backup.

**Cause.** The backup held the earlier checkpoint and all aggregates. The restore omitted them as pruned, and the export did not use them.

**Fix.** Both replay them, and accept the result only with the logged digest. If no model of the last job remains, the restore says so.

**Cost.** One replay per damaged model.

**Tests.** `tests/cluster/test_damaged_backup.py`, `test_restore_promises_no_earlier_model_if_none_remains`.
