# A Flower client's scores can depend on its training records

**Found** by an independent test of the clients, by a model. A client's `predict` standardized its input with the site's own training data. One outlying training patient moved the published test sum
by 2.8 to 5.6 noise deviations in three runs, and by 5.7 under 0.3.0, against at most 0.3 with a public scaler; each is ±0.7 to 1.1. Epsilon 8 allows 1.67.
The data was constructed: that patient's feature was 1,500 times the others'.

**Cause.** padsum gives the prediction process [no record](../decisions/patient-independence.md), but a client reads its own files there too. One patient can then change every score.

**Failed attempt.** The whole hospital's statistic was bounded, as its update is: `get_max_label_weight` returned 0.32 for such jobs. One patient can then change
the training, validation and test values together, and still spend only one budget. But no report showed an AUC any more. The table has five simulated jobs per row,
with a fixed linear `predict`, a prevalence of 30% and 150 test patients per hospital.

| Labels, hospitals | Labels with an AUC (median width of its interval) | With the bound |
|---|---|---|
| 1, 40 | 5 of 5 (0.11) | 0 |
| 1, 12 | 5 of 5 (0.15) | 0 |
| 14, 40 | 70 of 70 (0.07) | 0 |
| 14, 12 | 70 of 70 (0.17) | 0 |

That would remove the evaluation of every Flower client, also of those that leak nothing, so it was not kept.

**Fixed in 0.5.0** by [a statistic of two values](../decisions/opaque-plugins.md). These options were reasoned, not built:

| Option | Why not |
|---|---|
| Hide the site's files from that process | An unmodified `client_fn` would fail. |
| Compare scores on random rows with the operator's | The refusal would depend on the records too. |

**Test.** `test_record_that_changes_all_scores_moves_a_statistic_by_at_most_one`.
