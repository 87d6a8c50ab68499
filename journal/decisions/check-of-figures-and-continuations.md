# A check of the figures, the failure signal and the continuations

By a model that did not write the change.

## Finds

[The reliability diagram](../bugs/reliability-missed-its-intervals.md), [a repeated generator](../bugs/fork-repeated-an-unseeded-generator.md) and [a scaled head](../bugs/pretrained-linear-head-was-scaled.md). The same model fixed them.

## What held

- 48 simulated private jobs of 12 and 40 hospitals on skewed and heavy-tailed features, each also evaluated on a shifted cohort, twice. The intervals of the AUC, AUPRC, Brier score, mean probability, sensitivity and specificity each covered 0.92 to 1.00. A Brier score missed by at most 0.007.
- A `predict` that failed at all 12 hospitals paused its job at epsilon 8 after 13 of 40 rounds, on real processes, and a healthy one finished. In simulations, 40 of 40 such jobs paused, and none with 0 or 4 failing hospitals. The signal's sensitivity was checked on paper.
- 48 rounds of 0.5.0, of a plug-in and of a head from its initial parameters, replay to the same bytes.
- On real processes: the printed continuations of a module, a head and an evaluation at round 0; `site sent` through kills and pauses; a paused site's export; `site personalize`.
- Data sets of 0.1.0 to 0.5.0 open, and 0.5.0 opens one with a checksum. The manual allows no edit of `dataset.json`; an edited one is refused.
- 62 variants of a table with view columns gave no silent misread.

A head that has a center but no training round is still continued as a warm start. In 12 pairs of simulated jobs, that changed the mean AUC by less than 0.01.

## Changed tests

The new tests of the failure signal, the continuations, the job commands, the views, the sent record, the checksum, the AUPRC and the forks fail on the source before their commits, except for their controls.

| Test | Verdict |
|---|---|
| `test_initial_model_privacy.py` | As strict. Its model must differ from the initial one to be a given model, and no assertion has changed |
| `test_spent_budget.py` | Stricter: the continued job must have the lowered epsilon |
| `test_negatives.py`, `test_patient_budgets.py` | As strict. The manifests that they imitate have no checksum |
| The fixture of `test_forking.py` | Stricter: it has a hospital's context, with which the earlier source fails |
| Former expected failures of `test_figure_issues.py` | As strict or stricter. The failing `predict` has epsilon 8 instead of 50, and the far logits also bound the width |
| Former expected failures of `test_sensitivity.py` | As strict. The AUPRC must now be shown and hold on both sides. The sigmoid's case keeps its limit, but skips a label without a calibration |
