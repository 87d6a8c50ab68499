# The job index kept its own account of a job

**Found** by independent tests of the recorded history, the replication and the researcher's tools, and by a check of the dashboard in a browser, all by models.

**Symptoms.** `job wait` called a running job finished after rejected sums. After a prune and a change of leader, the job had no name or ID, and `job wait` never returned.
The dashboard's epsilon ended above the status, at 7.67 for 7.49, and "model changed" counted rejected sums.

**Cause.** The index counted entries, repeated the privacy accounting without the aggregates that decide a round's kind, and read the settings only from the job's last change, whose model a prune deletes.

**Fix.** It computes nothing. The leader writes the new model's round count and cost into each saved round, and the settings come from the job's last checkpoint or archived model, which no prune deletes.
For entries of earlier releases, the index loads the job's last model. A job's number is that of its signed statement, so it can skip the numbers of lost jobs.

**Cost.** Two fields per saved round, and log format 3. The chart of rounds from earlier releases has points only at checkpoints and at the end.
The chart includes the cost of an abandoned round from the next saved one on, and the status at once.

**Tests.** `tests/cluster/test_job_agreement.py` compares all views of one job. Also `tests/coordinator/test_archive.py`, and `test_rejected_sums_do_not_change_the_model`.
