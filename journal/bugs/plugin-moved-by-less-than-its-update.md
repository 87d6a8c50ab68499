# A private plug-in moved by 0.71 of its mean update

**Found by** a comparison with 0.4.0, by a model: `fedavg` with a constant update gave 0.68 to 0.74 of it, where the manual has 1.

**Cause.** With a data set, an opaque plug-in's training gets half of the budget, so each hospital scales its upload by sqrt(1/2). The step did not scale the sum back.

**Fix.** It does from model format 7 on. No upload changes, and earlier jobs replay as they were.

**Cost.** The noise in a step grows by the same factor.

**Test.** `test_private_plugin_moves_by_its_mean_update_from_model_format_7_on`.
