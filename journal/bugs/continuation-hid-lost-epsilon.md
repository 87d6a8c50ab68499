# The continuation after a recovery did not name its epsilon

**Found by** a comparison with 0.4.0, by a model.

**How it showed.** A recovery lost `job update --set privacy.epsilon=4`. The printed commands started a job of epsilon 8, which spent 7.34.

**Cause.** `--same-settings` takes the settings of the remaining log's model, and the text named neither them nor their age.

**Fix.** Each continuation names its epsilon and revision, also in the errors of `job resume` and `job update`. `recover` says that they lack later updates, and how to add those.

That still started the job at 8. So `job update` now records the revision and its privacy settings in the operator's bundle. The continuation names a lost revision, and keeps the lower epsilon and delta.

**Another bundle.** That record is missing in another operator's bundle, and in one from before the update. A hospital reported only its highest budget.
Its ledger now also keeps the revision, epsilon and delta of the latest signed update, and it reports them for the jobs that a recovery has ended. `recover` waits up to 10 s for all of the job's hospitals,
and takes the lowest values of any later revision. The reports are unsigned, so [one needs confirmation](one-hospital-set-the-continuations-budget.md). The highest revision does not decide, since one hospital could then hide the others' reports.
The field is not in a data set's copy of the ledger, which 0.5.0 must read.

If no hospital that knows the update is connected, no reachable node has it. The text then counts the silent hospitals, and `job resume` prints the commands again. Hospitals of 0.5.0 report nothing.

**Test.** `test_recovery_ends_the_job_at_each_sites_cost_and_a_new_job_continues_it` and the test after it in `tests/cluster/test_spent_budget.py`, and `tests/operations/test_update_records.py`.
