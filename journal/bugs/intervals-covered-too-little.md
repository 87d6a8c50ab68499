# The report's 95% intervals covered less

**Found** by an independent privacy check, by a model, which measured 0.92 to 0.93 on few jobs. A first attempt did not reproduce that, and had left out the jobs with 14 labels.

## The federation's intervals

1,020 whole jobs of `benchmarks/report_coverage.py`'s five cases gave 40 cells of a case and a metric. Three were below 0.95, all with 14 labels at a prevalence of 2% to 20% (840 labels): a sensitivity at 0.948, the AUC at 0.932 and the AUPRC at 0.927.

**The AUPRC** was too low by 0.03, and every miss was on that side. With the true curve of the negatives the bias vanished: at a low prevalence the AUPRC depends on their far tail, where the smooth curve only extrapolates. Larger bumps or a quadratic term in that curve
left the bias, and hid more intervals as too wide. Bumps of half the height, with a radius 1.15 times as large, cover more and show more. A first version used those bumps for all metrics, and narrowed a stored report's other intervals, which a test of the released formats showed.

**The AUC** was left as it is. On 100 new jobs, with three times as many patients for the true values, it covered 0.959, and its squared errors were 0.93 of the assumed variance.

| Labels, prevalence, test patients per hospital | Labels measured | AUC | AUPRC, before | Now | Brier score | Lowest other metric |
|---|---|---|---|---|---|---|
| 1, 20% to 60%, 150 | 300 | 0.970 | 0.997 | 1 | 0.980 | 0.973 |
| 1, 2% to 20%, 150 | 300 | 0.980 | 0.953 | 0.989 | 0.956 | 0.963 |
| 1, 2% to 60%, 20 | 300 | 0.976 | 0.972 | 0.984 | 0.994 | 0.952 |
| 14, 2% to 60%, 150 | 840 | 0.965 | 0.968 | 0.982 | 0.951 | 0.959 |
| 14, 2% to 20%, 500 | 840 | 0.932 | 0.927 | 0.961 | 0.966 | 0.948 |
| The same, new jobs that had no part in the choice | 1,400 | 0.959 | | 0.963 | 0.963 | 0.951 |

Cells count only the intervals that a report shows, and have standard errors of 0.006 to 0.03. The reliability diagram's intervals covered 0.98 or more. With scores resampled from a model of the real X-rays, 160 drawn reports all covered the AUPRC.
No test in the suite has enough jobs to tell 0.93 from 0.95.

### Scores that saturate

`benchmarks/evaluation_coverage.py` has 32 features, whose normalization bounds the logits more tightly. There the AUPRC was too high by 0.05 to 0.12, in training and evaluation jobs alike, and its intervals covered 0.67 to 0.9.
Each class's probit curve had a prior that is a line in the logit. A monotone map of the scores changes no AUPRC, but bends both curves, and each line then follows another part of the bend.

Both curves now share a warp of five wide bumps. Tried on 416 sums; cells are the bias and the coverage, for 40 hospitals with one label at 20%:

| Fit | Bias | Coverage | Share shown |
|---|---|---|---|
| No warp | 0.068 | 0.85 | 1 |
| A warp with deviation 0.3, drawn from Laplace's approximation | 0.029 | 0.98 | 0.23 |
| The same with 0.7 | 0.013 | 0.98 | 0.02 |
| Its value, with the radius of the fit without a warp | 0.029 | 0.90 | 1 |
| **0.3, drawn linearly in the probits, with bumps of half the height** | 0.031 | 0.95 | 0.73 |

On 444 sums from new seeds of both benchmarks, reports showed 265 AUPRCs before, and 39 of their intervals missed; now they show 176, and 8 miss. So the price is a third fewer figures.
Where a report rarely shows one, as with 14 labels, those that it shows are the extreme ones: 3 of 5 missed, among 70 labels. The reliability diagram uses the same fit, and its coverage was not measured again.
Test: `test_auprc_holds_for_scores_that_saturate`, which gave 0.53 for a true 0.67.

## A site's own intervals

`padsum report MODEL --data` had never been measured, and was far worse. A bootstrap cannot draw an error that the sample lacks, so twelve positives without a miss gave a sensitivity of 1 to 1.

| Patients, prevalence | Lowest metric, before | Now | AUC, before | Now |
|---|---|---|---|---|
| 16, 60% | 0.41 | 0.98 | 0.77 | 0.99 |
| 50, 60% | 0.82 | 0.96 | 0.92 | 0.98 |
| 150, 10% | 0.51 | 0.96 | 0.86 | 0.99 |
| 600, 60% | 0.92 | 0.95 | 0.94 | 0.97 |
| 1,000, 3% | 0.75 | 0.94 | 0.85 | 0.98 |

Each row has 200 samples, so a standard error of 0.015. Each replicate now gets one more patient, of either class and with the lowest or the highest score, and each end of the interval takes the worst of the four. For a sensitivity that is Clopper and Pearson's interval.
Small sites' intervals are up to 3.6 times as wide, and take longer to compute. Test: `test_sensitivity_of_few_positives_has_the_interval_of_clopper_and_pearson`.

## The width of the AUC's interval

A test demanded a width of at most 0.08, on one job. Since [large rosters have less weight](roster-weight.md), only 34% of 300 such jobs meet that; the median is 0.084, and 95% are within 0.102. The intervals are not too cautious: 3.92 times the
real error is 0.080. Only more weight per hospital would narrow them, and that reveals more of its case mix. The test now runs six jobs: each must stay within 0.11, and the limit of 0.08 is the expected failure
`test_whole_jobs_of_40_hospitals_show_a_narrow_auc_interval`.
