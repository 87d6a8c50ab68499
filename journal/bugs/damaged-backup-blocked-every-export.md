# One damaged log entry blocked every export from a backup

**Found** by an independent test of backups, by a model. With two wrong bytes in entry 686 of 688, `export --round 5` and `job list` failed, and the coordinators had pruned that round.

**Cause.** Every command first required the backup's last entry. The search for a round, and for its checkpoint, also failed on damaged entries that it read only in passing.

**Fix.** `--round` and `--aggregate` repeat a failed search without the unreadable entries. The round's own entry has the digest of the result, so a gap cannot give a wrong model.
The job list comes from `jobs.json` if that file describes the manifest's last entry. Truncating the log at the damage, as a restore does, would have presented an older model as the latest.

**Limits.** The entries from a damaged one to the end of its segment of 512 stay unreadable, so a model that needs one fails, and so can `report`.

**Test.** `tests/operations/test_backup_archive.py`.
