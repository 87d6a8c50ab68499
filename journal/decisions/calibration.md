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
