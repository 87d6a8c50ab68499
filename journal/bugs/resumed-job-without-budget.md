# A recovered job resumed without a privacy budget

**Found by** an independent test of the replication, by a model. A backup of round 14 was restored after the job's 50 rounds. `padsum job resume` ran the rest again on what the budget had left,
and ended "finished" and "healthy" with an undefined AUC. The hospitals held the finished model all along.

**Cause.** Hospitals scale their values down to make any budget last, and nothing checked what weight that left.

**Fix.** Until this release saves a round after a forced recovery, `job resume` refuses if the remaining training would have under half of its weight, and the loss has at least halved it.
The error names the hospitals' later model, a new job, and an update of `rounds` or `privacy.epsilon`.

**Rejected.** The weight alone would also refuse an extended job that lost one round.

**Limits.** The leader knows the lost costs only once a hospital has reported them, and a small federation resumes without waiting for one.
The earlier weight is estimated from the hospital with most saved rounds, so an extended job in which every hospital missed some may still be refused.
An independent test, by a model, saw that with 5 to 7 missed rounds of 101, at a true weight of 0.2. The error no longer blames the lost rounds alone.
That test also found that rounds of 0.3.0 after the way back skipped the check, and that only a `rounds` that ends the training helps. The error now gives that value.

**Test.** `test_recovered_job_without_training_budget_resumes_only_after_an_update`, and the four after it.
