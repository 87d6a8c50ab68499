# An earlier job's lost model makes every prune fail

**Found** by an independent test of the fixes to recovery, by a model. Two disks were lost, and an earlier job's last checkpoint
was corrupt on the third. `padsum recover` did not list that loss, and `prune` and `backup --retention-days` then exited with 1.

**Cause.** A prune first archives the last model of each job that it passes, and neither rebuilds nor skips one that it cannot read.

**Still open,** with no attempt yet. The refusal deletes nothing. A fix should rebuild the model from the earlier files, and skip it
only if a recovery has listed the loss.

**Test.** `test_prune_passes_an_earlier_job_whose_last_model_is_lost_everywhere`, an expected failure.
