# After a sigmoid or tanh, the sensitive threshold flagged every image

**Found by** a check of the measured threshold, by a model. A new measurement showed more: after a tanh it also happened without noise.

**Cause.** Such scores crowd at the start of their range. The fit and the interpolation were smooth in the score, and so put positives below that start, where a threshold flags all.
The grid had no point between -1.3 and -0.95, or between 1e-9 and 0.015.

**Fix.** `final/squashed.py` fits the classes before the sigmoid or tanh, if the sum supports that, and interpolates there. Model format 7's grid has -0.999 and 0.001 in place of -0.05 and 2,200.
No vector's length, norm or privacy cost changes.

The cells have the exact mean sensitivity, the mean specificity, and the share of 60 sums whose specificity is below 0.02. *Wide*, *subtle*, *rare* and *saturated* are the logits before the function.

| Scores | One label, before | Now | Noise of 14 labels, before | Now |
|---|---|---|---|---|
| Sigmoid, wide | 0.94, 0.45, 0.02 | 0.95, 0.42, 0 | 0.92, 0.41, 0.25 | 0.95, 0.39, 0.05 |
| Sigmoid, subtle | 0.91, 0.46, 0.02 | 0.94, 0.34, 0 | 0.89, 0.51, 0.18 | 0.91, 0.45, 0.05 |
| Sigmoid, rare | 0.96, 0.40, 0.02 | 0.97, 0.37, 0 | 0.98, 0.17, 0.47 | 0.98, 0.30, 0 |
| Sigmoid, deviation 1 | 0.96, 0.38, 0 | 0.97, 0.37, 0 | 0.98, 0.26, 0.15 | 0.98, 0.23, 0.12 |
| Tanh, wide | 1.00, 0.02, 0.97 | 0.95, 0.42, 0 | 0.96, 0.20, 0.70 | 0.94, 0.41, 0 |
| Tanh, rare | 1.00, 0, 1 | 0.98, 0.31, 0 | 1.00, 0, 1 | 0.96, 0.32, 0 |
| Tanh, saturated | 0.99, 0.07, 0.92 | 0.95, 0.63, 0 | 0.93, 0.35, 0.58 | 0.92, 0.67, 0.02 |
| Plain logits: normal | 0.94, 0.47, 0 | 0.94, 0.46, 0 | 0.94, 0.42, 0.07 | 0.94, 0.42, 0.05 |
| Plain logits: skewed | 0.94, 0.30, 0.08 | 0.94, 0.30, 0.07 | 0.92, 0.44, 0.13 | 0.92, 0.43, 0.17 |

The constants were chosen with these distributions in view.

**What failed.** On the old grid, the rare rows kept 0.13 to 0.33, and a tanh of very wide logits had a sensitivity of 0.87 to 0.89. Ties at 0 after a ReLU passed for a sigmoid's scores and lost 23% of the positives;
a significant share at 0, or a better fit of a ReLU, now rules that out.

**Open,** as part of [the low specificity](sensitive-threshold-ignored-the-auc.md). Under the noise of 14 labels, the margin still takes up to one threshold in six below nearly all scores, as it does for plain logits. A tanh of subtle logits with a deviation of 3 has a mean sensitivity of 0.88 there.

**Tests.** The last two in `tests/learning/final/test_sensitivity.py`.
