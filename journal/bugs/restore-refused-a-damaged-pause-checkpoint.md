# A restore did not rebuild the damaged checkpoint of a pause

**Found** by an independent test of the replication, by a model.

**Symptom.** With one flipped bit in a backup's checkpoint of `job pause` or `job resume`, `padsum restore` refused, although `padsum export` rebuilt that model.

**Cause.** The [replay of damaged models](restore-omitted-the-source-of-a-damaged-model.md) covered the checkpoints of `RoundSaved`, but not those of `JobChanged`.

**Fix.** It covers both, and still accepts only the logged digest. The checkpoint of a job's start or update follows from no earlier blob, and cannot be rebuilt.

**Cost.** One replay per damaged checkpoint.

**Test.** `test_restore_and_export_rebuild_models_from_the_pruned_rounds`, with `is_paused`.
