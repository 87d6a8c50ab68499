# One backup of a restored log blocked its directory

**Found** by an independent test of the recovery, by a model.

**Symptom.** A backup ran while restored disks led. After the intact disk had returned, every backup into that directory was refused for "entries that the coordinators lack", although no round was missing.

**Cause.** The manifest ended with the restored leader's `TermStarted`, which the intact log had replaced.

**Fix.** If the end differs, the backup compares its last round, job change, roster or recovery. If the coordinators have that, the manifest moves back to it before anything is overwritten. No cost.

**Test.** `test_backup_gives_up_replaced_last_entries_without_work` in `tests/replication/test_backup.py`.
