# The sensitive threshold is lower than the AUC makes necessary

**Open.** **Found by** an independent test of the clients, by a model, in the manual's whole study: 12 hospitals, one label.

**How it showed.** A model with an AUC of 0.9 had a specificity of 0.03 at its `sensitive` threshold. In 40 simulated jobs on the same sites, 15 had under 0.15.
The rule of 0.5.0 had none, but reached a sensitivity of 0.9 in only 19.

**Cause.** Each measured share has a noise of 0.2 there, twice the share of positives that may be missed. The threshold follows the first point where the estimate and its margin reach 0.1, however far out.

**An attempt, reverted.** A concave ROC curve lies below its tangent. So at a specificity s of up to 0.5, it misses at most 2s(1 - AUC) of the positives. That bounded their share,
with the fitted s and an AUC that is k deviations lower, unless the measured share is two deviations higher. Crowded scores kept their own bound.

Each cell has the share of jobs that reach 0.9, and that with a specificity under 0.15. The study has 40 jobs per row, the others 60 sums.

| Scores, hospitals | No bound | k = 0 | k = 1 | **k = 2** |
|---|---|---|---|---|
| The study, 12 | 0.95, 0.38 | 0.82, 0.05 | 0.93, 0.20 | 0.95, 0.25 |
| The study, 24 | 0.93, 0.20 | 0.60, 0.00 | 0.80, 0.03 | 0.93, 0.05 |
| Subtle positives, 40 | 0.92, 0.13 | 0.75, 0.00 | 0.87, 0.00 | 0.92, 0.00 |
| The same with three times the noise | 0.82, 0.47 | 0.60, 0.10 | 0.77, 0.23 | 0.82, 0.37 |
| Skewed, 40 | 0.92, 0.37 | 0.85, 0.00 | 0.92, 0.00 | 0.92, 0.00 |
| Large logits, 40 | 1.00, 0.12 | 1.00, 0.02 | 1.00, 0.02 | 1.00, 0.02 |
| 12% of the positives below nearly all negatives, 40 | 0.58, 0.93 | 0.00, 0.00 | 0.00, 0.00 | 0.00, 0.00 |

Only k = 2 keeps the share that reaches 0.9 for every concave curve that I tried. Its cost is the last row, which is not concave: the sensitivity falls from 0.92 to 0.875, and the specificity rises from 0.03 to 0.27.
With the tests' noise, large logits improve only from 0.10 to 0.07. Strong noise needs a smaller k, which misses the sensitivity.

**Why it was reverted.** In the last row, every job then missed the sensitivity that the manual promises, which is a wrong answer. A low specificity is a poor threshold, but the report states it truly.
Subtle findings can give such a curve, so the manual would have needed a weaker promise.

**Test.** `test_sensitive_threshold_keeps_the_specificity_that_the_auc_implies` in `tests/learning/final/test_sensitivity.py`, expected to fail.
