# An earlier job's lost model made every prune fail

**Found** by an independent test of the fixes to recovery, by a model. Two disks were lost, and an earlier job's last checkpoint
was corrupt on the third. `export --job 1`, `prune` and `backup --retention-days` then exited with 1.

**Cause.** A prune first archives the last model of each job that it passes, and neither rebuilt nor skipped one that it could not read.

**Fix.** Export and prune rebuild the model from the job's earlier files. If those give only an earlier model, the prune archives that one and goes on. `export --job` still fails, and names
the round that remains: answering with that model would pass it off as the job's result. Skipping the job was rejected, since the prune would delete its only remaining models.

The blob may be at an absent coordinator. Replicas keep a job's last checkpoint and aggregates until exactly that model is archived, so export and every later prune try again.

**Cost.** A job's model that stays lost makes each later prune ask the peers for it.

**Tests.** `test_prune_passes_an_earlier_job_whose_last_model_is_lost_everywhere` and the one after it.
