# Case mix in small rosters

## Problem

The [whitened head](whitened-head.md) was measured only with 40 hospitals, but had higher norms below 24, and let the model steer the values below 16.
The limits: liars learn at most 0.03 more than in 0.4.0 on the same seeds, and a correct job reveals at most 0.3, or no more than in 0.4.0.

## Method

`benchmarks/weight_schedules.py --roster-size N --first-seed 8000`, with the same change applied to 0.4.0. The roster sets the weights, the honest participants of a list, and who trains the honest model.
Each site keeps a 40th of the data. Below 16, liars forge detectors as well as the statistic. A correct job has the site down for half of it. Cohorts have equal sizes, and the target is the commonest label.
Standard errors are about 0.03, and the same seeds chose the constants. 0.4.0 documented 0.32 for a correct job with 12; by this method it has 0.41.

## Results

Cells are 0.4.0 / before / now. A dash was not run, and starred figures have one seed fewer.

| Cohort, seeds | Roster | Correct | Liars |
|---|---|---|---|
| `0.02,0.3,0.3`, 4 | 12 | 0.39 / 0.42 / 0.37 | 0.694 / 0.744 / 0.705 |
| | 16 | 0.35 / 0.37 / 0.34 | 0.69 / 0.67 / - |
| | 20 | 0.32 / 0.33 / 0.28 | 0.68 / 0.66 / - |
| `0.02,0.3,0.3x384`, 3 | 12 | 0.41 / - / 0.38 | 0.700 / - / **0.735** |
| | 16 | 0.35 / 0.40* / 0.34 | 0.71 / 0.74* / - |
| | 20 | 0.33 / 0.39* / 0.31 | 0.73* / 0.71* / - |
| `0.02,0.3`, 3 | 12 | 0.26 / 0.28 / - | 0.55 / 0.62 / 0.50 |
| | 16 | 0.19 / - / - | 0.53 / - / 0.43 |
| `0.02`, 4 | 12 | 0.27 / 0.23 / - | 0.71 / 0.70 / - |
| | 16 | 0.26 / 0.19 / - | 0.69 / 0.67 / - |
| | 20 | 0.25 / 0.18 / - | 0.61 / 0.61 / - |
| X-rays, 4 | 12 | 0.05 / 0.25* / - | 0.31 / 0.29* / - |
| | 16 | 0.07 / 0.23* / - | 0.30 / 0.29* / - |
| | 20 | 0.05 / 0.22* / - | 0.29 / 0.26* / - |
| A linear module, `0.02`, 1 | 40 | 0.13 / - / 0.11 | 0.59 / - / 0.52 |
| The same, `0.02,0.3,0.3`, 1 | 40 | 0.31 / - / 0.08 | 0.70 / - / 0.47 |

The module's runs replace the training values by its gradient under the best of 21 detectors and four forged statistics.
They, the liars' last column and the AUCs below were measured with the rejected evaluation weight of 4.5.

## Options

- **The model's influence.** At 1, 0.75 and **0.5**, training alone revealed 0.54, 0.45 and 0.32 of an independent label (0.4.0: 0.39), and 0.62, 0.57 and 0.53 of a correlated one (0.48).
- **The norm** at 16 hospitals and 384 features. In a linear model of a correct job, 1.55, **1.18** and 0.96 gave 0.43, 0.38 and 0.35. The AUC was 0.668 at 1.55, 0.658 at 1.18 and 0.635 at 0.9 (one seed).
- **A lower K** did nothing: 0.371, 0.370 and 0.367 at 28, 20 and 14.
- **The evaluation weight** with 14 labels. At 8.7, **6.3** and 4.5, a correct job of 12 revealed 0.42, 0.37 and 0.34, and an evaluation of 16 hospitals defined about 12, 8 and 3 of 13 labels.

## Cost, and what remains

With 16 hospitals, `benchmarks/joining.py` fell from 0.667 to 0.661, below the median hospital's 0.665. Eleven sites with synthetic images fell from 0.705 to 0.673. Twelve hospitals reach 0.922 on the X-rays.
The bold cell misses its limit by 0.005. Rosters below 12, and jobs without the statistic, were not measured.
A later [bound on images with several findings](co-occurring-findings.md) lowered the correct jobs' figures, and gave 16 hospitals their norm back.
