# A default head that beats training alone

## Problem

With 40 hospitals, 14 labels and 2,500 patients each, 0.4.0 reached an AUC of 0.62, the median hospital alone 0.67 and central training 0.79. Even without privacy it reached only 0.68.
The pneumonia images hid this, since 100 of them suffice for 0.91. The inputs were not whitened, the step was far too short, and a roster weight of 0.22 removed most of the signal.

## Design

- **Class contrasts that read no parameter** ([definition and proof](../../docs/privacy-proofs.md#class-contrasts)). Liars can then forge only the feature statistic, which hospitals limit to what an
  honest estimate can be. That replaces the head's roster weight. A hospital computes its values once per job, and the rounds only average the noise and the dropouts.
- **A closed form instead of steps** (`discriminant.py`). A warm start enters as the prior mean.
- **Whitening is a preconditioner,** folded into the weights. The parameter layout, the exports and ONNX are those of 0.4.0, so earlier models need no conversion.
- **Gradient jobs** (modules, `"off"`, no privacy) normalize each sum, so the step needs no patient count.

## What the 150,000 parameters do

Nothing for accuracy: they repeat 385 weights per label, and an upload repeats its values likewise. The noise's norm grows with the root of the number of independent values, and the signal per hospital is bounded,
so more freedom costs accuracy. A module with 64 hidden units reached 0.63 under `"off"`, and a linear one 0.68 (20 hospitals of 600 patients, one seed). The size stays because it is the load for which the key budget is planned,
it keeps earlier models valid as initial models, and it sets the size of the moment. On the X-rays, 14,000 parameters gave 0.926 and the default 0.928.

## Options

NumPy experiments on seeds 100 and 101, or up to 111 on the X-rays. Columns are labels/patients at 40 hospitals. Each block changes its first row.

| | 14/150 | 14/2,500 | 1/2,500 | X-rays | X-rays, most with one class |
|---|---|---|---|---|---|
| Norm 1.2, 500 pairs per hospital, weights = whitened sum | 0.620 | 0.727 | 0.740 | 0.923 | 0.617 |
| No whitening | 0.604 | 0.636 | 0.627 | 0.931 | 0.622 |
| No "no finding" column | 0.624 | 0.725 | | | |
| One-class term of norm 0.36; 0.8 | | | 0.740 | 0.924 | 0.847; 0.882 |
| Wiener filter, prior exponent 1; 1.5 | 0.622; 0.620 | 0.727; 0.729 | 0.742; 0.743 | 0.919; 0.920 | |
| Wiener filter estimated per band of eigenvalues | 0.611 | 0.728 | 0.743 | 0.923 | |
| **Norm 1.2, 2,000 pairs, measured trace, Wiener filter** | 0.621 | 0.734 | 0.750 | 0.899 | 0.832 |
| Norm 1.6; 3 | 0.622; 0.620 | 0.743; 0.751 | 0.759; 0.766 | 0.901; 0.902 | |
| A moment without noise | 0.621 | 0.737 | 0.753 | 0.906 | 0.743 |
| Norm 1.5, whitening damped below 20 pairs per feature | 0.624 | 0.741 | 0.755 | 0.922 | 0.865 |

- The "no finding" column matters if findings share their signal (0.742 against 0.728) or occur together (0.832 against 0.796).
- The one-class term has norm 0.7 instead of 0.36. With it, the liars' training-only correlation at 1% prevalence rose from 0.43 to 0.48 at norm 0.5, and at 2% not at all. The totals below include it.
- **Contrasts for `"off"` and no privacy failed:** 0.757 and 0.767 at best. Normalized gradient steps gave 0.768 and 0.787, and from 0.752 to 0.766 over a factor of 4 in their length.
- **Strong damping was a wrong guess.** It suits the X-rays, whose signal lies in the strongest directions. On synthetic images with 14 labels and 11 hospitals, 16 pairs per feature gave 0.677 and 6 gave 0.725.
- **Values that read no model failed in small rosters,** whose moment resolves few directions: 0.61 to 0.65, where 0.4.0 had 0.705. Giving rows with confident logits less weight restored 0.71.
  A window of twice or half the width gave 0.67 and 0.69. Only rosters below 16 get that factor; 0.4.0 gave them nearly full weight under the same kind of steering.
- **Full whitening of a bounded module's step** gave 0.865 on the X-rays, against 0.899 in 0.4.0. With the head's filter for a weak signal it gives 0.904 (eight seeds).
  At 14 labels, 20 hospitals and 600 patients, a module went from 0.60 to 0.63 under `"off"` and from 0.55 to about 0.65 without privacy. Bounded, it stays at 0.52: it keeps its roster weight, since a forged model steers its gradient.
- An unweighted sum of the rounds failed after a job update from 5,000 rounds to 40. Rounds are weighted by their precision.

## Case mix

`benchmarks/weight_schedules.py`, seeds 8000 to 8005, as 0.4.0 / now. Each cell is the higher of the linear and the kernel estimate. Eight jobs are modelled as an eighth of the noise variance, with every site in each test round.
The aims were 0.3 for one correct job, 0.4 for two cohorts or eight jobs, and at most 0.03 more than 0.4.0 with liars. **0.4.0 documented 0.27 and 0.50 as its worst cases; they were 0.31 and 0.65.**

| Source | Down for half | Two cohorts | Eight jobs, dropouts | Eight jobs, down for half | Liars |
|---|---|---|---|---|---|
| X-rays | 0.06 / 0.12 | 0.49 / 0.14 | 0.13 / 0.16 | 0.13 / 0.18 | 0.32 / 0.22 |
| `0.02 --equal-sizes` | 0.15 / 0.07 | 0.25 / 0.17 | 0.30 / 0.20 | 0.34 / 0.27 | 0.44 / 0.40 |
| `0.01 --equal-sizes` | 0.14 / 0.09 | 0.24 / 0.23 | 0.25 / 0.21 | 0.29 / 0.29 | 0.40 / 0.43 |
| `0.02x384 --equal-sizes` | 0.13 / 0.11 | 0.28 / 0.20 | 0.28 / 0.27 | 0.33 / 0.34 | 0.44 / 0.44 |
| `0.02,0.3 --target-label 13` | 0.08 / 0.04* | 0.23 / 0.05* | 0.17 / 0.07* | 0.25 / 0.10* | 0.42 / 0.08* |
| `0.02,0.3,0.3 --equal-sizes --target-label 0` | 0.26 / 0.07* | 0.46 / 0.26* | 0.44 / 0.21* | 0.54 / 0.30* | 0.61 / 0.47* |
| The same, label 13 | 0.31 / 0.13 | 0.56 / 0.29 | 0.50 / 0.27 | 0.56 / 0.35 | 0.65 / 0.50* |
| `0.02,0.3,0.3x384 --equal-sizes --target-label 0` | 0.22 / 0.23* | 0.40 / 0.35* | 0.43 / 0.38* | 0.49 / 0.52* | 0.58 / 0.52* |
| The same, label 13 | 0.27 / 0.21 | 0.49 / 0.33 | 0.46 / 0.38 | 0.52 / 0.48 | not run / 0.58* |

Starred figures have the first row of the next table, and a test weight of 6.6 instead of 5. The last cohort's seeds also chose that reduction.

Evaluations revealed most of what correct jobs of 0.4.0 show (0.47 of eight jobs, training 0.09), so their weights pay for the contrasts. With 40 hospitals, the limits of evaluation, calibration and test went from
3, 1.5 and 3 to 2.1, 0.9 and 3 with one label, and from 8.7, 5.6 and 11.2 to 2.2, 3 and 5 with 14. The noise in those AUCs grows by as much, for hospitals that reach the limit.

**Cohorts with 64 features understate the leak,** since they get the least norm. The frontier on the last cohort, with a test weight of 6.6 and a linear prototype's AUC:

| Norm, K | AUC 14/2,500 | Down for half | Two cohorts | Eight jobs, dropouts | Eight jobs, down for half |
|---|---|---|---|---|---|
| 1.55, 28 (`d628629`) | 0.734 | 0.31 | 0.47 | 0.49 | 0.58 |
| 1.3, 24 | 0.728 | 0.27 | 0.44 | 0.44 | 0.54 |
| 1.15, 20 (**chosen: 1.1, 20**) | 0.723 | 0.24 | 0.42 | 0.40 | 0.50 |
| 0.9, 16 | 0.709 | 0.20 | 0.39 | 0.34 | 0.44 |

An AUC of 0.74 needs a norm of 2.2 and K = 40.

## What remains

- Eight jobs with the site down for half of each exceeded 0.4 at every norm tried, because a column depended on how often other labels occur with its own. [A bound on those images](co-occurring-findings.md) removed that, and replaced the norms above.
- Rosters below 24 [lost their higher norms](small-rosters.md), so 16 hospitals gain nothing over training alone. Label counts other than 1 and 14 were not measured.
- **Without a feature statistic there is no center,** and the synthetic images gave 0.60, where 0.4.0 had 0.70. Steering, and K = 128, reached at most 0.64. A center alone would give 0.71 with steering,
  but a center per job is what revealed 0.49 on the X-rays above. Such jobs now send [pair contrasts](pair-contrast.md), which read the model in any roster.
- Twelve hospitals with the X-rays went from 0.917 to 0.908, with a standard error of 0.006.
