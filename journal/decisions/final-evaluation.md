# The final evaluation

The class counts and intervals below were replaced: see [balanced-statistics.md](balanced-statistics.md) and [calibration.md](calibration.md).

## Problem

A job reported only a validation AUC with an error of 0.05, and an AUC of 0.93 hid a specificity of 0.37 at threshold 0.5.

## Design

Two rounds end a job. The calibration round has the budget of two evaluations on the validation split. The test round has half of the test split's own budget,
and its repeats together a quarter of that. Both use the cumulative encoding of [federated-evaluation.md](federated-evaluation.md), with 61 thresholds. The test
round takes its thresholds from the validation quantiles, and repeats each operating threshold nine times. The model stores only the decoded sums, so its digest
does not depend on SciPy.

Pooling all patients at equal weight was rejected: two sums that differ by one hospital would give its class counts almost exactly. A hospital's class counts as at
most 25 sqrt(labels) patients (10 sqrt(labels) for calibration). Two more counts give the prevalence, under a weight that both classes share, and the sum of squared
weights, without which the intervals would assume far too few patients. By calculation, the test sums of two jobs whose lists differ by one hospital still give its
prevalence to about 0.1. `hospital_level = "vector"` prevents that.

Platt scaling is fitted to the two cumulative curves by least squares. With equal weights on both, a label of 1% prevalence got a mean probability of 2.5%. Weighting
each curve by its count gives 1.0%.

## Intervals

A parametric bootstrap draws patients and noise again. `python -m benchmarks.interval_coverage` uses normal scores, 36 uneven hospitals and 300 trials, so a coverage has
a standard error of 0.013. Cells are coverage (mean width). The reliability diagram's intervals were not measured.

| Patients per hospital, prevalence, AUC, labels | AUC | AUPRC | Sensitivities and specificities | Mean probability | Brier score |
|---|---|---|---|---|---|
| 17, 0.62, 0.93, 1 | 0.98 (0.061) | 0.99 (0.090) | 0.95 to 0.97 | 0.97 | 0.97 |
| 17, 0.62, 0.99, 1 | 0.99 (0.034) | 0.98 (0.058) | 0.95 to 0.99 | 0.96 | 0.98 |
| 1,000, 0.3, 0.86, 1 | 0.98 (0.016) | 0.97 (0.064) | 0.94 to 0.97 | 0.95 | 0.95 |
| 300, 0.08, 0.70, 14 | 0.96 (0.046) | 0.97 (0.098) | 0.94 to 0.96 | 0.94 | 0.94 |
| 300, 0.01, 0.86, 14 | 0.98 (0.244) | 0.99 (0.310) | 0.94 to 0.98 | **0.88** | **0.92** |

A site's exact figures resample its patients. At 100,000 images and 14 labels that took 18 core-seconds; resampling on 1,000 bins takes 7.6.

## Limits

If a faulty hospital's values get a final sum rejected, the job ends without a test result. Raising `rounds` repeats both rounds, with more noise.
