# One flipped bit in `jobs.json` gave a wrong export, which a prune made permanent

**Found** by independent tests of the replication and of the operator's tools, by models.

**Symptom.** With `version_index` changed at one coordinator, `export --job 1` wrote an earlier model. A prune then archived that model and deleted the right one everywhere.

**Cause.** The file had no checksum, and both the archive and the deletion trusted it.

**Fix.** It has a checksum and format 3; a damaged or older file is rebuilt from the log. An archived model counts only if its digest is that of the job's last entry, in the
index and at each replica before it deletes anything. So a wrong archive of 0.3.0 is ignored: a backup with the aggregates gives the right model, and the coordinators say that it is pruned.

**Cost.** Each coordinator reads its log once after the upgrade.

**Tests.** `tests/coordinator/test_archive.py` flips a bit in every byte of the file. `tests/replication/test_pruning.py` has the replica's check.
