# The AUPRC missed its interval for ties, heavy tails and far logits

**Found by** independent checks of the report, by models. With scores that tie after a ReLU, it was 0.88 (0.87 to 0.90) for a true 0.80. With 14 labels, [3 of the 5 shown intervals missed](intervals-covered-too-little.md).

**Cause.** The fit made each class's probit a smooth function of the logit. A jump, a heavy tail, or thresholds far wider than the scores bent it everywhere, and the interval assumed that it was right. It also ignored the AUC, which is the sum's most precise value.

**Fix.** `learning/final/precision.py` fits the ROC curve itself, to the shares and the AUC. The thresholds' positions on it are free parameters. Two priors, for nearly normal and for any other shape, count by their evidence.
No upload or stored value changes, so the reports of earlier jobs get it too.

These are made-up scores of 40 hospitals from 14 distributions, of which `benchmarks/auprc_coverage.py` keeps eight. Cells have the share of intervals that are shown, their coverage and their mean width.
"Before" has 8 reports per distribution and case, and "now" 10 from other seeds.

| Noise, prevalence | Before | Now |
|---|---|---|
| Nearly none, 0.5 | 1.0, 0.76, 0.03 | 1.0, 1.00, 0.03 |
| One label, 0.5 | 1.0, 0.79, 0.11 | 1.0, 0.99, 0.09 |
| One label, 0.2 | 0.9, 0.81, 0.21 | 1.0, 0.99, 0.20 |
| One label, 0.03 | 0.6, 0.86, 0.26 | 0.6, 0.96, 0.26 |
| 14 labels, 0.5 | 0.6, 0.97, 0.23 | 1.0, 0.95, 0.19 |
| 14 labels, 0.1 | One shown, which missed | 0.2, 1.00, 0.34 |

**What failed.** The plain quantiles of the draws were a fifth narrower, but covered only 0.81 in the last row: Laplace's approximation misses the skew at a high AUC. The longer side now counts for both.
The priors were chosen with these distributions in view. [A later check](../decisions/check-of-figures-and-continuations.md) measured whole jobs, and gave the reliability diagram this fit too.

**Cost.** A report takes about 0.5 s per label instead of 0.25 s, on a loaded machine.

**Open.** Under the noise of 14 labels, Cauchy scores had a coverage of 0.6, and Student's with two degrees of freedom 0.8. The sum then says little about the tails.

**Tests.** `tests/learning/final/test_precision.py`.
