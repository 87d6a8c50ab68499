# No job could start once every model of the last one was lost

Since 0.5.0, [the log holds the costs, and a recovery ends the job](../decisions/privacy-costs.md).

**Found** twice by independent tests of restores, by models.

**Symptom.** After `restore --allow-incomplete-model` of a backup without a usable checkpoint of its last job, `recover`, `job stop` and `job start` all refused.

**Cause.** A leader serves nobody before it has the current model. That model also carries the privacy costs of all jobs, which the next job inherits.

**Fix.** With `padsum recover --discard-job`, the leader commits a stopped placeholder job. Its lost costs start from the latest readable model of an
earlier job, and the hospitals' ledgers add the rest, as after any recovery. No entry is dropped. Without the option the command still refuses,
because an absent coordinator may have the model.

My first version left the placeholder unsigned. A hospital without its ledger then showed a lifetime epsilon of 0 until the next job.
The command now signs it. That hospital showed 9.10, against 9.14 with its reservation before the loss. If the command is interrupted, `job update` signs it.

**Cost.** Until the next job, the status warns that no hospital can contribute, and `export` without `--job` gives the placeholder.
The discarded job's cost is known only to the hospitals' ledgers.

**Tests.** `test_job_without_any_model_is_discarded_and_its_cost_stays_spent`, and `tests/coordinator/test_job_changes.py`.
