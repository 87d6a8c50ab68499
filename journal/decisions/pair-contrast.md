# A job without the feature statistic contrasts pairs

## Problem

Such a job had neither whitening nor a center, and the [new head](whitened-head.md) fell far below 0.4.0: 0.77 against 0.91 on features with a large offset, and 0.59 against 0.70 on synthetic images with 14 labels.
There were two causes. The common offset takes up most of a unit vector, so the class difference shrinks under the same noise. And without a moment, only the model's feedback can correct the strong directions,
but large rosters had none, and that of small ones read logits which the offset shifts.

## Options

The first three were reasoned, not built.

| Option | Verdict |
|---|---|
| A center per job | Two lists reveal a case mix. |
| Each site centers on a noisy mean of its own | A charge and a stored secret per job, or a charge per restart. At the statistic's cost its error is 35 / patients with 384 features, as large as the features' spread at 100 patients. |
| Each site centers on its exact mean | One patient moves every vector. With 14 labels, a quarter of the sensitivity affords a gain of only patients / 860. |
| **Unit differences of pairs from different classes** | Chosen ([definition and proof](../../docs/privacy-proofs.md#pair-contrasts)). No release, charge or state. A pair's logit has no offset either. |

AUC on the synthetic images, seeds 100 to 103, of which some cells have two:

| Roster; contributors | 15; 11 | 40; 29 |
|---|---|---|
| Uncentered class contrasts | 0.594 | |
| Pairs, class weight up to K / 2 | 0.631 | |
| Pairs, class weight up to K | 0.646 | 0.618 |
| K / 2, and less weight for pairs that the model separates | 0.684 | |
| **The same with K** | 0.731 | 0.764 |
| The same with 1.5 K | 0.737 | 0.768 |
| K, with a sample of each class and a linear window instead of tanh | 0.727 | 0.763 |

**That only the scale was lost was a wrong guess.** Pairs alone fix the large offset (0.844 to 0.937), but the images need the feedback. Half the window's width lost 0.012, and a one-sided window gained nothing.
All rows against a fixed reference set took 0.3 s per round at 1,600 rows of 576 features, and grew with the rows. A sample on both sides takes 0.1 s, and its number of pairs does not grow with the patients.
Distances in float32 depend on the order of summation, which another patient can change, so the rows are first rounded to integers.

## Accuracy

Simulated jobs with the statistic withheld, seeds from 9000; 0.4.0 has its center. The heads have at most 22,000 parameters. Standard errors are up to 0.006 in the first three rows, and 0.016 in the others.

| Data | Roster; absent per round | Seeds | 0.4.0 | Pairs |
|---|---|---|---|---|
| 24 features with a large offset | 16; 5 | 20 | 0.924 | 0.939 |
| X-rays | 40; 11 | 20 | 0.913 | 0.919 |
| X-rays | 16; 5 | 20 | 0.911 | 0.900 |
| X-rays, 32 sites with one class | 40; 11 | 20 | 0.849 | 0.796 |
| Synthetic images, 14 labels | 15; 4 | 3 | 0.683 | 0.725 |
| The same | 40; 11 | 3 | 0.668 | 0.772 |
| The cohort of `benchmarks/joining.py`: 14 labels, 150 patients | 40; 5 | 3 | 0.561 | 0.609 |
| 14 labels, 2,500 patients | 40; 5 | 3 | 0.636 | 0.682 |
| The same | 16; 2 | 3 | 0.632 | 0.657 |
| One label, 2,500 patients | 40; 5 | 3 | 0.673 | 0.716 |

## Case mix

Liars can remove the statistic from any model, so every job is open to this feedback. It gives them little: a model chooses one direction per label, and can only drop pairs that differ along it.
No forged center can align the vectors, and a scanner's offset cancels. From training alone, forged weights gave up to 0.17 on 14 independent labels and 0.31 on correlated ones; a forged statistic gave 0.18 and 0.34 (two seeds).

`benchmarks/weight_schedules.py --no-statistic`, 40 hospitals, seeds 8000 to 8005. The totals include one sum of the statistic. Starred rows average two or three samples instead of six.

| Source | Down for half | Two cohorts | Eight jobs, dropouts | Eight jobs, down for half | Liars | Liars, 0.4.0 |
|---|---|---|---|---|---|---|
| X-rays | 0.11 | 0.11 | 0.14 | 0.13 | 0.13 | 0.32 |
| `0.02 --equal-sizes` | 0.06 | 0.17 | 0.19 | 0.24 | 0.36 | 0.44 |
| `0.01 --equal-sizes` | 0.08 | 0.18 | 0.16 | 0.24 | 0.38 | 0.40 |
| `0.02x384 --equal-sizes` | 0.06 | 0.17 | 0.19 | 0.23 | 0.38 | 0.44 |
| `0.02,0.3 --target-label 13`* | 0.02 | 0.06 | 0.08 | 0.10 | 0.08 | 0.42 |
| `0.02,0.3,0.3 --equal-sizes --target-label 0` | 0.09 | 0.23 | 0.22 | 0.29 | 0.35 | 0.61 |
| The same, label 13 | 0.12 | 0.30 | 0.29 | 0.38 | 0.44 | 0.65 |
| `0.02,0.3,0.3x384 --equal-sizes --target-label 0`* | 0.09 | 0.20 | 0.16 | 0.24 | 0.32 | 0.58 |
| The same, label 13* | 0.14 | 0.29 | 0.23 | 0.33 | 0.42 | not run |

## What remains

- A site with one class has no pair, so federations of mostly such sites stay below 0.4.0. Its mean means nothing without a common center.
- Sixteen hospitals with the X-rays stay below 0.4.0, as twelve do with a statistic: 0.895 against 0.908 on 60 further seeds, with a standard error of 0.003. No feedback gave 0.899, and half of K 0.894.
- Gradient jobs still train uncentered. Under `"off"`, the head equals 0.4.0 on the X-rays and at 150 patients, but has 0.734 against 0.790 on the synthetic images, and 0.978 against 0.992 with the large offset (two seeds). Modules were not measured.
- The case mix was not measured in smaller rosters.
