# `padsum restore` deleted a backup in `data/restore`

**Found** by an independent test of the operator's tools, by a model.

**Symptom.** The backup was deleted, and the command then reported a missing log file.

**Cause.** The staging directory had that obvious name, and was emptied unchecked.

**Fix.** It is now `data/.padsum-restore`, and a backup inside it is refused. In the same change `backup.json` got a checksum. It has format 2, because an extended backup can have new entries in a log file with an old header, which earlier releases would call incomplete.

**Test.** `test_restore_never_deletes_its_backup_and_checks_the_manifest` in `tests/replication/test_backup.py`.
