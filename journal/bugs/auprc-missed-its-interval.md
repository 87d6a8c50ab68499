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

## Heavy tails under strong noise

The sum says little about the tails, so the priors' weights stayed as they were, and the quantiles of their mixture missed for the less likely shape. There are now four priors, among them one for heavy tails and one
for subtle positives. The interval is the union of the plain intervals of all with a weight above 0.05, so the longer side no longer counts for both.

Cells have the coverage and the mean width, from seeds that played no part in the choice. The second row's distribution played none either.

| Scores; noise and prevalence | Reports | Before | Now |
|---|---|---|---|
| Cauchy; 14 labels, 0.5 | 24 | 0.71, 0.23 | 0.96, 0.24 |
| Cauchy, twice as far apart; the same | 24 | 0.46, 0.17 | 0.96, 0.21 |
| 12 distributions; the same | 288 | 0.92, 0.19 | 0.98, 0.20 |
| 12 distributions; one label, 0.2 | 120 | 0.92, 0.19 | 0.97, 0.21 |
| 12 distributions; 14 labels, 0.1 | 120 | 0.80 of 10 shown | 0.82 of 22 shown |

**What failed.** The mixture of the four priors reached only 0.79 to 0.88 for Cauchy scores. The union of symmetric intervals covered, but was a fifth wider.

**Cost.** A label takes 0.74 s instead of 0.49 s.

## A rare label under strong noise

The last row stayed open at first. In 360 further reports, 0.98 of all intervals held, but only 46 were narrow enough to be shown, and 0.91 of those held. The misses were too high, for scores after a ReLU or a sigmoid.
Symmetric intervals, or showing only those that would be narrow if symmetric, kept the same four misses among 11 shown.

**Causes.** An interval was shown if it was narrow, and at this noise the narrow ones are the distorted ones. Of 34 reports after a ReLU, 32 held, and the other two were the only ones shown.
The guess that noise had raised their AUC was wrong: it was too low in both. In a third such report, the prior for subtle positives had a weight of 0.91, and the three whose intervals held had 0.02 to 0.04, below the limit of 0.05.

**Fix.** The measured scores no longer decide whether an AUPRC is shown. It is if, at the sum's noise and the assumed prevalence, no AUC's interval spans more than 0.39 of AUPRC for normal scores. So the shown intervals have the coverage of all.
A prior now counts from a weight of 0.01. Cells have the coverage and the mean width, with 14 labels and a prevalence of 0.2.

| Lowest weight | ReLU, 354 reports | Seven other distributions, 118 reports |
|---|---|---|
| 0.05 | 0.946, 0.42 | 0.983, 0.43 |
| 0.02 | 0.975, 0.43 | 0.992, 0.45 |
| **0.01** | 0.997, 0.44 | 0.992, 0.46 |
| 0 | 1.000, 0.44 | 0.992, 0.46 |

In 513 further reports from all eight distributions, with a noise and a prevalence near the limit, 503 AUPRCs were shown, and 501 of their intervals held. They were 0.46 wide on average.

**Cost.** With 40 hospitals and 14 labels, no AUPRC is shown at a prevalence of 0.1, where 6% were; their intervals are 0.56 wide on average. Near the limit, a shown interval can be wider than 0.39.
The reliability diagram shares the priors. Its bins are still chosen by their own widths.

**Tests.** `tests/learning/final/test_precision.py`.
