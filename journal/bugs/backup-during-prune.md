# A backup failed during a prune, and for a read-only operator

**Found** by independent tests of the journal's admissions and of the operator's tools, by models.

**Symptoms.** A prune during the copy gave "302 files of the backup are missing or corrupt". With `retention_days`, a read-only operator's backup always ended with exit code 1.

**Causes.** The backup fixed its last entry before the prune's, so it needed blobs that were gone. Every operator's bundle has `retention_days`.

**Fix.** If blobs are missing, the backup extends itself to the current end for as long as that brings a further prune, and counts those rounds as lacking.
The setting does not apply to a read-only operator; `--retention-days` is still refused. No cost.

**Tests.** `test_backup_during_a_prune_succeeds` and `test_retention_setting_applies_only_to_operators_who_can_prune` in `tests/replication/test_backup.py`.
