# Trackers held AUCs that the history calls unavailable

**Found by** an independent test of the clients, by a model. An MLflow run had a label's validation AUC of 1.0, with a standard error of 0.15.

**Cause.** The limit of 0.1 applied to the mean, but not to each label.

**Fix.** It applies to both. Values that an earlier call has written to MLflow stay.

**Cost.** None.

**Test.** `test_auc_that_the_history_shows_as_unavailable_is_absent`.
