# The reliability diagram missed its intervals

**Found by** an independent check of the report against exact shares, by a model. In 48 simulated evaluations of shifted cohorts, 0.90 of the 95% intervals held. For made-up scores after a ReLU or a sigmoid, or with heavy tails, shares were off by up to 0.45.

**Cause.** The diagram kept the fit that is smooth in the logit, which [had failed for the AUPRC](auprc-missed-its-interval.md).

**Fix.** It takes its bins and its draws from the AUPRC's fit, whose thresholds' positions may jump. No upload or stored value changes, so the reports of earlier jobs get it too.

These are eight reports each of made-up scores from `benchmarks/auprc_coverage.py`, at a prevalence of 0.25. Cells have the coverage of the shown intervals, and their mean width.

| Scores | Nearly no noise, before | Now | Noise of one label, before | Now |
|---|---|---|---|---|
| Normal | 1.00, 0.06 | 1.00, 0.06 | 0.95, 0.14 | 1.00, 0.16 |
| Sigmoid | 0.20, 0.03 | 1.00, 0.05 | 0.68, 0.09 | 1.00, 0.14 |
| ReLU | 0.38, 0.04 | 1.00, 0.08 | 0.21, 0.09 | 0.89, 0.21 |
| Cauchy | 1.00, 0.06 | 1.00, 0.07 | 0.46, 0.12 | 1.00, 0.18 |
| A quarter of the positives subtle | 1.00, 0.04 | 1.00, 0.04 | 0.85, 0.09 | 0.91, 0.13 |

Other seeds gave 1.00, 1.00, 0.96, 0.97 and 0.87 in the last column. The shifted cohorts now have 0.99, counting the reports that show all bins.

**What failed.** Bumps of two and four times the deviation, and twice the warp, left the coverage without noise at 0.4 or less for the sigmoid and the ReLU.

**Cost.** The intervals are wider, so more points are left out: of 48 simulated training jobs, 28 showed five, against 44.

**The last row,** where a miss reached 0.09, needed a slope of the classes' separation that was about four deviations of its prior. It now has [a prior of its own](auprc-missed-its-interval.md#heavy-tails-under-strong-noise).
In 24 reports from new seeds, its coverage rose from 0.92 to 0.99, and that of 12 distributions from 0.98 to 0.99, at a mean width of 0.17 instead of 0.16.
Plain quantiles first missed every true share of exactly 1, so each limit allows for one more patient.

**Tests.** `tests/learning/final/test_reliability.py`.
