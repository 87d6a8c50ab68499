# Costs that only a hospital's own ledger has

**Found by** an independent test of the budget fixes, by a model. All are open, and no fix has been tried.

| Trigger | Cause | A possible fix |
|---|---|---|
| After an import has [merged the splits](reimport-moves-patients.md), the ledger is deleted, or a copy with the earlier import takes over. Patients exceed the job's epsilon. | The model restores each split by itself. | Record the merge in `patient-splits.msgpack`; a copy would need it from the log. |
| A recovery loses an update that raised epsilon, and its rounds. After the next job's start, an empty disk is charged too little. | The next job signs at most the surviving revision's budget, so that a leader cannot inflate it. | Have hospitals hand over the lost signed statement as proof of the higher budget. |
| A recovery loses a job, and `job update` extends the one before. An empty disk then spent 11.5 of a lifetime epsilon of 10. | Only `job start` signs the costs of lost jobs. | Sign them in an update too. |
| `job start` follows a recovery while the hospitals are down. An empty disk then spent 11.9. | The earlier job is signed with its recovered cost, and summaries omit every job that the log names. | Report a cost that exceeds the signed one. |

**Tests.** `test_merged_splits_survive_a_lost_ledger`, `test_next_job_signs_what_was_spent_under_a_lost_higher_epsilon`,
`test_job_update_signs_the_cost_of_a_job_that_only_ledgers_know` and `test_ledger_reports_an_earlier_job_that_was_signed_with_too_low_a_cost`
are expected failures.
