# `simulate_job` computed exact metrics from invalid scores

**Found** by an independent test of the import and the plug-ins, by a model. A plug-in that returned logits got an AUC of 0.565 instead of 0.899, although `padsum predict` refuses it.

**Cause.** Simulated hospitals skip the check of the scores, as private ones do, and the exact metrics used the first one's plug-in. Trainers in `__main__` had no check.

**Fix.** Every predictor checks its plug-in's values. Without privacy, `simulate_job` raises the error. A private job survives invalid scores in a federation,
so its simulation returns, with a warning and None for each label.

**Cost.** None.

**Test.** `test_invalid_scores_give_no_exact_metrics`.
