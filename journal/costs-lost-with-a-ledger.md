# Two costs that only a hospital's own ledger has

**Found by** an independent test of the budget fixes, by a model. Both are open, and no fix has been tried.

| Trigger | Cause | A possible fix |
|---|---|---|
| After an import has [merged the splits](reimport-moves-patients.md), the ledger is deleted, or a copy with the earlier import takes over. Patients exceed the job's epsilon. | The model restores each split by itself. | Record the merge in `patient-splits.msgpack`; a copy would need it from the log. |
| A recovery loses an update that raised epsilon, and its rounds. After the next job's start, an empty disk is charged too little. | The next job signs at most the surviving revision's budget, so that a leader cannot inflate it. | Have hospitals hand over the lost signed statement as proof of the higher budget. |

**Tests.** `test_merged_splits_survive_a_lost_ledger` and `test_next_job_signs_what_was_spent_under_a_lost_higher_epsilon` are expected failures.
