# Statistic rounds without class counts

## Problem

At `857656b`, evaluation, calibration and test rounds carried each class's count, capped at 8 to 25 per hospital. One test round, listed with the nine
smallest hospitals, gave a hospital's surplus of positive cases at correlation 0.81; an isolated one gave 0.89, and five evaluations 0.52. No repeat is needed
for the first, so the next step of [public-weights.md](public-weights.md) could not work. The caps also biased the report: at 2% prevalence it gave 0.055 to
0.061, and an AUPRC of 0.62 for 0.50.

## The weight

Both classes of a label get one weight w per hospital, and every value is w times a mean. What remains is w itself: for a rare label it follows the count
of positives. A higher limit on w narrows the intervals and leaks more. The table is a simulation of counts alone: 40 hospitals, 125 test patients each on average,
and an observer who sees w with noise 1.1. The width is the 95th percentile at AUC 0.7, prevalence 20% and 150 patients per hospital.

| w | Correlation at 2%, Dirichlet sizes | At 5%, equal sizes | Width |
|---|---|---|---|
| 1 if both classes occur | 0.13 | 0.05 | 0.20 |
| min(P, N, 4) | 0.35 | 0.43 | 0.097, at half of the true noise |
| min(P, N, 16) | 0.50 | 0.82 | 0.068, likewise |
| 1 / (1/P + 1/N + 1/4) | 0.28 | 0.45 | 0.099 |
| 1 / (1/P + 1/N + 1/8) | 0.35 | 0.63 | 0.078 |
| f(PN / (P + N)), limit 4 | 0.33 | 0.50 | 0.091 |
| **The same, limit 8** | 0.40 | 0.72 | 0.075 |

The last two rows interpolate between noises of 0.9 and 1.3. The minimum has sensitivity 2 once it is capped, so its rows flatter it. No weight meets both a width of 0.08
and a correlation of 0.5 at this noise, so the observer's noise had to rise instead (below). Only the test round has limit 8; the validation split is read
six times, and has 4. With L labels the noise grows with sqrt(L) and the limit with its square root. An evaluation limit of 3 left labels undefined with 14 labels and 14 hospitals.

Earlier trials, on the X-rays' small test split: histograms under min(P, N, 16) gave AUC intervals 0.25 wide, against 0.07 before. Sending the weight times the local AUC gave
0.14, and 0.06 at ten times the data. So the AUC has a value of its own, and is the AUC *within* hospitals. Weights of 1 per class suit hospitals with one class, but leak 0.48
before noise, and a local AUC needs both classes anyway. A federated prevalence that is noisy enough to hide a hospital's has an error of 0.17, so there is none
([calibration.md](calibration.md)).

### Sensitivity

Let h = PN / (P + N), and w = f(h) with f(h) = h - h²/4W up to h = 2W and W above. A value is w m, where m is a mean of terms within ±1 over the positives, the negatives or
their pairs. Add positive mass continuously; a patient's masses add up to at most 1, and negatives are symmetric. With r = h / P <= 1, dh/dP = r².

- If m does not depend on the positives, the value changes at the rate f'(h) r² <= 1.
- Otherwise the new terms enter at the rate w / P, and the old ones leave at w / P - f'(h) r², which is not negative. With t = h / 2W <= 1, the sum of both is
  r (2 - t) - r² (1 - t), which rises with r to 1. Above 2W it is 2W / P <= 1.

The sum of squared patient weights is f(h)² / h, whose slope is within ±1. The squares of the factors on all values of all labels add up to 1.

## Lists and repeats

What an upload reveals grows with the share of the roster that lists omit, so a plan's minimum sets a public factor on all values. Lists of 10 in training
gave 0.44 before and 0.40 with it. Statistic rounds take the factor's square: they wait for every connected hospital, so it rarely applies. The factor is not refunded to the budget.

The [weight limit](weight-limit.md) alone still let a target that missed the first attempt have twice the others' weight in every repeat. By calculation the repeats then
give its values at 1.1 times the round's noise, as before. In a repeated centering or test round all participants now get exactly half of the limit, and a first upload is charged
in full, which gives 2.2 times the noise. With one repeat and no limit, centering had given 0.53 on the X-rays and the test 0.60 at equal sizes.

## What remains

`python -m benchmarks.lying_schedules SOURCE`, 8 to 10 splits; the larger of the honest and the forged model. Standard errors are 0.03 to 0.07, and 0.02 with 14 labels.
The cohorts have 1,000 train and 150 test patients per hospital.

| Schedule | X-rays at `857656b` | X-rays | 3% | 30% | 14 labels | 5%, equal sizes |
|---|---|---|---|---|---|---|
| Correct job, exact total known | | 0.15 | 0.19 | | 0.24 | 0.18 |
| Training, lists of 10 | 0.44 | 0.37 | 0.35 | 0.37 | 0.37 | 0.47 |
| Training, absent every other round | 0.46 | 0.33 | 0.34 | 0.30 | 0.35 | 0.46 |
| Validation rounds, absent from half | 0.52 | 0.07 | 0.28 | under 0.2 | 0.15 | 0.26 |
| Centering, worst schedule | | 0.33 | 0.21 | 0.36 | 0.11 | under 0.2 |
| Test, with the nine smallest | 0.81 | 0.10 | 0.33 | 0.21 | 0.16 | 0.30 |
| Test, others exhausted | 0.89 | 0.01 | 0.02 | under 0.2 | 0.02 | under 0.2 |
| Test, target only in the repeats | | 0.14 | 0.41 | under 0.2 | 0.20 | **0.52** |

The estimates are linear, and use one schedule at a time. Coordinators can combine schedules on the three splits, which was not measured and will give more. Centering reads no label,
but a hospital's mean features reflect its case mix. Balanced centering was rejected on paper: it has a fifth of the weight, and adds the leak of w.

## Coverage

The AUC's interval inverts a test, with the noise of the ratio and Hanley and McNeil's larger variance term. Sensitivity, specificity, mean probability and Brier score are linear in the
curves, and take a parametric bootstrap. The AUPRC from isotonic curves was too low by up to 0.15, and covered 71% to 92% where prevalence is low and the model good. More pseudo-patients gave 85% to 90%. A smooth
probit curve with a normal prior has a bias within 0.01 and covers 99%, in intervals up to three times narrower.

`python -m benchmarks.report_coverage --first-seed 200` runs 200 whole jobs on skewed scores, and compares with 200,000 fresh patients. Cells are coverage (share shown).

| Labels, prevalence, test patients per hospital | AUC | Its median width | AUPRC | Brier score | Mean probability | Lowest sensitivity or specificity |
|---|---|---|---|---|---|---|
| 1, 20% to 60%, 150 | 0.98 (1) | 0.051, all within 0.08 | 1 (1) | 0.98 (1) | 0.98 (1) | 0.98 (1) |
| 1, 2% to 20%, 150 | 1 (1) | 0.080 | 0.94 (0.42) | **0.85** (0.68) | 0.96 (0.70) | 1 (1) |
| 1, 2% to 60%, 20 | 0.97 (0.85) | 0.170 | 1 (0.33) | 1 (0.55) | 0.96 (0.55) | 1 (0.47) |
| 14, 2% to 60%, 150 | 0.95 (1) | 0.069 | 0.97 (0.57) | 0.97 (0.74) | 0.98 (0.72) | 0.96 (0.95) |
| 14, 2% to 20%, 500 | 0.97 (1) | 0.054 | 0.96 (0.61) | 0.96 (0.79) | 0.96 (0.78) | 0.95 (1) |

Over all 200 jobs each metric covers 95% or more. The bold cell is 23 of 27; with `--first-seed 100` it is 26 of 27, and the lowest cell there is 0.92.

Later checks gave 0.92 to 0.93 for some metrics, so the coverage was measured again, with [lower weights](../bugs/roster-weight.md). Over 90 jobs of each one-label case the cells were 0.93 to 1, with standard errors of 0.02 or more.
In 1,800 reports drawn as in `test_federated.py`, every metric covered 0.957 or more. No shortfall could be reproduced; 14 labels were not run again.
A [larger run](../bugs/intervals-covered-too-little.md) then found one in the AUPRC, and measured the reliability diagram too.

A repeated test round has 2.8 times the noise or more, which the intervals include.

## Stored sums

Format 2's rounds are replayed from `legacy/`. Its test sums keep their AUC, sensitivities and specificities; their prevalence is dropped, and their calibration is fitted again.

**The drawn ROC curve.** The AUC and the shares are separate values of the sum, with independent noise, so a free fit once had an area of 0.88 under a printed 0.945.
In 30 simulated sums for each of five cases with 12 hospitals, the largest difference was 0.047 to 0.089, without a bias; with 36 hospitals it was 0.010. The drawn curve is now a fit that is constrained to
the printed AUC, which leaves at most 0.0005. That has a price: the shares were often the more precise measurement, so the curve's mean distance from the true one rose from
0.013 to 0.016 (12 hospitals of 50 patients), 0.009 to 0.017 (20 patients, AUC 0.99) and 0.0070 to 0.0074 (36 hospitals). An AUC from both would be more precise, but the shares pool the hospitals
while the AUC is within hospitals, and its interval would need a new validation. No printed figure uses the constrained fit.
