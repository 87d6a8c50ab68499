# Calibration under noise

## Problem

At `857656b`, the slope of Platt scaling ended at its limit of 20 in 11 of 79 default runs. Then 403 of 624 images printed `1.000000`, and the AUC of the printed values was 0.849 where the
report said 0.928. With 14 labels a slope ended at 0.05 in 3 of 4 runs. The fit had free masses in 62 bins, so noise alone could separate the classes. The offset came from a biased prevalence.

## Design

**Two normal distributions** are fitted to both curves and the AUC. Sums without class counts have more noise than before, so freer models were not tried. Figures are the excess log loss over the
best linear calibration, in 60 jobs with 20 validation patients per hospital:

| Priors | Jobs above 0.05 | Largest |
|---|---|---|
| On the separation (deviation 3) and the ratio of the deviations | 7 | 2.78 |
| Also against deviations below 1 | 3 | 0.41 |
| Separation with deviation 2 (80 other jobs) | 0 | 0.05 |

The guess that a parametric fit needs no prior on the spread was wrong: noisy curves can resemble a step. With 150 patients per hospital the median is 0.001 to 0.003.

**No prevalence is measured.** The fit is a likelihood ratio. An export, a prediction or a report assumes 0.5 unless the user states a number or names a data set, and says which it assumes. It is an option
of those commands and no job key, since it differs by site, and a finished job cannot be changed. A file of 0.2.0 implies its prevalence, as the probability at its balanced threshold.

**The order of the scores is kept.** A positive slope alone does not do that: six decimals tie confident scores, and so does float64 above log odds of 37. `predict` prints every digit, and log odds
beyond 20 are compressed by an inverse hyperbolic sine, which moves no probability by 1e-8. That also repairs the AUC of 0.2.0's exports. In 400 simulated jobs no label lost any AUC. An ONNX graph
computes in float32, and ties above log odds of 17.

## The sensitive threshold follows the measured curve

Two normal distributions suit the likelihood ratio, but [not a tenth percentile](../bugs/sensitive-threshold-missed-its-target.md). The table has the true sensitivity at each estimator's threshold, as the mean and
standard deviation of 60 sums with the noise of 40 hospitals at epsilon 8 (0.08 per share). In "subtle", a quarter of the positives resemble the negatives; "sigmoid" is the same after a sigmoid.

| Estimator | Normal | Subtle | Skewed | Sigmoid |
|---|---|---|---|---|
| The fitted normal's quantile | 0.901, 0.016 | 0.846, 0.019 | 0.858, 0.015 | 0.805, 0.012 |
| Isotonic regression | 0.898, 0.043 | 0.896, 0.034 | 0.897, 0.037 | 0.877, 0.061 |
| The fit, corrected by a Gaussian process | 0.902, 0.030 | 0.898, 0.028 | 0.896, 0.032 | 0.840, 0.062 |
| **That, one deviation lower, on the new grid** (40 sums) | 0.939, 0.026 | 0.948, 0.029 | 0.937, 0.030 | 0.941, 0.056 |

An unbiased estimate misses "at least 0.9" in every second job. With the margin, 80% to 100% of these jobs reach it, and without noise each has 0.895 to 0.95. The margin costs specificity.

The first guess was that interpolating the measured curve suffices. It does not where one bin holds much of the mass: the sigmoid's scores crowd between 0 and 0.15, and had 0.85 without any noise.
A variance for the spread within a bin gave 0.876, and four more thresholds near 0 the rest. Always taking the bin's lower edge would be safe too, but there it flags every image.
The old grid ended at 15, so larger logits had no measured quantile; the new one reaches 2,200. Two calibration rounds, a coarse and a fine one, would need no fixed grid, but change the schedule and the proof.

Hospitals measure the test round at these thresholds, so a job of model format 6 keeps the old rule, and its report says so.

The first wide grid, 1.5 sinh(3p + 5p^9), had one step from 10.3 to 14, and [a threshold in it flagged nearly every image](../bugs/sensitive-threshold-flagged-everything.md). These are the specificities for normal scores
with an AUC of 0.856, where a sensitivity of exactly 0.9 has 0.59, as means of 30 sums with the default noise:

| Grid | Logits near 0 | -7 | -12 | A spread of 50 |
|---|---|---|---|---|
| The first | 0.44 | 0.27 | 0.03 | 0.33 |
| 47 points of the old formula, 4 near 0, and 10 beyond 15 | 0.45 | 0.39 | 0.28 | 0.33 |
| **Listed, with steps of at most 1.6 up to 14** | 0.44 | 0.39 | 0.30 | 0.36 |
