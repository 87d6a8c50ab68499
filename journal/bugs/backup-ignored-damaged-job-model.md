# A backup did not report its damaged copy of a job's first model

**Found** by an independent test of the operator's tools, by a model.

**Symptom.** After a prune, one bit flipped in that model. The repeated backup said nothing, although the next 99 rounds could no longer be exported.

**Cause.** Of the pruned entries, only saved rounds were verified.

**Fix.** The models of job starts and changes are verified too, counted in the manifest and reported. A lead of the same test is fixed with it: the backup always copied from the
first follower, and now takes the first coordinator that confirms its last entry. No cost.

**Tests.** `test_retention_prunes_only_old_rounds_that_the_backup_holds`, and the one after it, in `tests/replication/test_backup.py`.
