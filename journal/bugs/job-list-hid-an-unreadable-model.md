# `job list` hid that a job's model was unreadable

**Found** by a model's [independent test of damaged backups](../decisions/check-of-the-upgrade-and-dashboard.md).

**Symptom.** With a damaged model in a backup, the job had no AUC and no settings, like one without an evaluation, and nothing said why.

**Cause.** `fetch_remaining_progress` took every error for a pruned model.

**Fix.** It logs a warning with the job's number and the cause, unless the model is known to be pruned. That also covers `job count` and the advice of `recover`, which call it. On a real backup with truncated blobs, the warning named the file, and the table, the JSON's start and the exit code were as before.

**Test.** `test_list_names_the_cause_of_an_unreadable_model`.
