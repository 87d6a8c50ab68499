# A model's own job started again without privacy

**Found by** a check of [the given model's privacy](given-model-called-private.md), by a model that did not write it, before the release.

**How it showed.** A private job started from a simulated model without privacy. `api.start_job(directory, model.job, model)` with its export then signed a job without privacy, and said nothing.
Sites with the default limits refused it; one that allows such jobs has no reason to.

**Cause.** The export clears `job.privacy.enabled` to withdraw its claim, and only `--same-settings` restored it.

**Fix.** Such a `job` is recognizable: it has `shares_unprotected_model` without privacy, which otherwise means something only for a personalized model. A start refuses it, and names `job_settings`, which has the privacy and not the key.

**Not covered.** The export of an evaluation has no such key, so its `job` repeats the evaluation without privacy. `build_evaluation_job` is the documented way.

**Test.** `test_job_of_an_export_without_a_claim_starts_no_job_without_privacy`.
