# A Flower client's scores can depend on its training records

**Found** by an independent test of the clients, by a model. A client's `predict` standardized its input with the site's own training data. One outlying training patient moved the published test sum
by 3.3 and 5.7 noise deviations in two runs, each ±0.7. Epsilon 8 allows 1.67.

**Cause.** padsum gives the prediction process [no record](patient-independence.md), but a client reads its own files there too. One patient can then change every score.

**Still open.** The manual says that `predict` must use only its arguments and public constants. Nothing enforces that. These options were reasoned, not built:

| Option | Why not |
|---|---|
| Hide the site's files from that process | An unmodified `client_fn` would fail. |
| Bound the whole hospital's statistic, as for its update | Every Flower client's statistics would have several times the noise. |
| Compare scores on random rows with the operator's | The refusal would depend on the records too. |

**Test.** The expected failure `test_private_scores_do_not_depend_on_a_training_record`.
