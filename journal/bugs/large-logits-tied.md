# Large logits gave too low an AUC

**Found by** an independent test of the researchers' clients, by a model. After a sweep to `learning_rate=1000`, the report had an AUC of 0.956 (0.942 to 0.966), and the exported model 0.984.

**Cause.** Statistic rounds took probabilities, which are all 1 in float64 above a logit of 37, and converted them back with a limit of 30. `predict` had been fixed for the same mistake before.

**Fix.** The built-in head and modules give their logits directly, and an opaque plug-in's probabilities are converted as `predict` does. Only uploads change, so this holds for running jobs too.

A private module's process checked its logits for NaN, but not its probabilities. Left so, one failing image would have zeroed all other patients' scores, so both now follow one setting.

**Test.** `test_job_with_large_logits_reports_the_figures_of_its_model`.
