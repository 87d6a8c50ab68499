# `padsum restore` deleted a backup in `data/restore`

**Found** by an independent test of the operator's tools, by a model.

**Symptom.** The backup was deleted, and the command then reported a missing log file.

**Cause.** The staging directory had that obvious name, and was emptied unchecked.

**Fix.** It is now `data/.padsum-restore`, and a backup inside it is refused. In the same change `backup.json` got a checksum, which earlier releases ignore. No cost.

**Test.** `test_restore_never_deletes_its_backup_and_checks_the_manifest` in `tests/replication/test_backup.py`.
