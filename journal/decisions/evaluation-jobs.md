# A job that only evaluates

## Problem

A researcher who wanted to validate a model at other hospitals had one route: a warm start with `learning_rate=1e-9`. It cost a whole job (epsilon 7.7), replaced the center and fitted the thresholds again.
On images with another gamma, it reported a specificity of 0.55 for a model whose own was 0.82.

## Design

`JobSpec.kind = "evaluation"` is a job of the two final rounds alone. The model's calibration is a signed field, and its parameters are the signed initial ones, which every stored version is checked against.
So consent, ledgers, the log, recovery and reports needed no second path.

| Question | Options | Choice |
|---|---|---|
| Where the curves are measured | A fixed grid of likelihood ratios in one round; or quantiles from a first round | Two rounds. An export does not say how its scores spread, and another scanner moves them. The splits are disjoint, so the first round costs no further budget. The fixed grid remains for a label whose first round is undefined |
| Which patients | The test split; all; all wherever the model's `hospital_ids` lacks the site | The test split, and `include_train` on request. A model file cannot show where its ancestors have trained, so the automatic rule could overstate a model silently |
| Its budget | A share of epsilon 8 by a weight; a lower epsilon | Epsilon 3.5, whose cost is 24.4% of that of 8. Sites reserve the signed budget, so only a lower epsilon frees it |
| An opaque plug-in | Two rounds at the training job's shares of 1/6 and 1/3 | One round at full weight, since such a job has no curves |

## Weight against noise

A quarter of the budget doubles the noise. A hospital's weight limit W exists to hide its case mix under that noise, so W can double too: f at 2W of a count h is twice f at W of h / 2.
The round then reveals exactly what a default training job's test round reveals about a hospital with half of the patients. The gain stops at 2. Otherwise a job at epsilon 0.1
would reveal as much about a large hospital as one at 8, and the lifetime budget would allow thousands of them.

One label at 20%, 150 test patients per hospital, 50 jobs per cell; median widths of the AUC's and the specificity's intervals, and the share of reports that show the latter:

| Job | 12 hospitals | 40 hospitals |
|---|---|---|
| Training at epsilon 8 | 0.130, 0.226 (0.98) | 0.085, 0.155 (1) |
| Evaluation at 8 | 0.124, 0.226 (1) | 0.085, 0.165 (1) |
| Evaluation at 3.5, the same W | 0.189, 0.319 (0.38) | 0.132, 0.263 (1) |
| **Evaluation at 3.5, twice W** | 0.134, 0.256 (0.92) | 0.088, 0.173 (1) |

The price: four evaluation jobs, which cost as much as one training job, have four test rounds where that has one. They have none of its training and evaluation rounds.

## Coverage

`python -m benchmarks.evaluation_coverage`, 40 jobs per case with one label, so with standard errors of 0.035. Scores that a shift has moved by -3 to +1 deviations left the AUC's coverage at 0.93 to 0.95,
and that of the sensitivities and specificities at 0.97 to 1. The AUPRC covered only 0.82 to 0.86, as it did for training jobs on this cohort, which led to [a fix](../bugs/intervals-covered-too-little.md#scores-that-saturate).

## Independent check

A model that had written none of this compared the charges with the code. **They hold.** The patient's sensitivity of 1 holds for any W, so the gain needs no new proof. With `include_train`, train patients are read only by the test round,
whose charge bounds their cost; validation patients only by the first. A job with hospital-level statistics has one round in its signed settings, so no forged progress gives it a second split's budget.
Both rely on a job keeping its kind, which [hospitals did not enforce](patient-budgets.md#independent-check) and now do.
