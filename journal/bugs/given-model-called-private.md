# Reports and exports called a given model private

**Found by** two independent tests, of privacy and of the clients, by models.

**How it showed.** `job evaluate` and `job start --initial-model` sent a personalized model to the coordinators and the cohort. The reports called it differentially private with the new job's epsilon, and so did exports with exactly its parameters.

**Cause.** The report and the export knew only the new job's settings.

**Fix.** A personalized model's file now says what it is, and both commands refuse it without the job key `shares_unprotected_model`. For any other model without privacy, a private training job sets that key itself:
refusing those would break the start from a model of public data. The key is signed, and passes through continuations. Exports of such a job and of every evaluation have `privacy.enabled = false`,
and no report of a job with a given model says that its epsilon covers that model.

Clearing `privacy.enabled` alone would have made `--same-settings`, and so every printed continuation, start a job without privacy. The file therefore also records that the job had it.

**Cost.** Before cluster version 2, the key cannot be signed, so only the report is right, and not the export; neither is that of a job of 0.5.0. A personalized file of 0.5.0 looks like any model without privacy, and is not refused.

**Test.** `tests/operations/test_initial_model_privacy.py`.
