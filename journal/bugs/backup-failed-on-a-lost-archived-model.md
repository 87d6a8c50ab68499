# Every backup failed once an archived model was lost everywhere

**Found** by an independent test, by a model, from the code.

**Symptom.** With an archived model damaged at all coordinators, a backup that lacked it could never be completed, so retention stopped too.

**Cause.** A backup accepted lost blobs only from before a forced recovery. A prune releases the others, but no archived model.

**Fix.** The backup reports it as lost, and fetches it again in each run. Retention waits until every coordinator has answered that it lacks the blob.

**Cost.** The status counts the file as damaged until a copy returns.

**Test.** `test_backup_reports_an_archived_model_that_is_lost_everywhere`.
