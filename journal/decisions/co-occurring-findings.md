# Images with several findings share a bounded mass

## Problem

Eight correct jobs on the same data revealed a case mix at a correlation of 0.48, against an aim of 0.4, and one job of 12 hospitals at 0.38, against 0.3. Both are the cohort with 14 correlated labels.
In the eight jobs, training alone gave nearly all of it. A class's mean contains each other finding's direction, in proportion to how often the two occur together, and that follows the other's prevalence. So every one of the 15 columns counted it.

## Options

A NumPy prototype with the product's statistic and solver, 384 features and 40 hospitals. The leak is that of the training sums of eight jobs, with the site down for half of each: the commonest label, a linear observer, nine federations per seed.
The AUC is on the cohort of `benchmarks/joining.py` with 2,500 patients. These rows have two seeds, and a seventh more noise than the next table.

| | Leak | AUC |
|---|---|---|
| Before: norm 1.1, K = 20 | 0.45 | 0.713 |
| Norm 0.8; 0.6 | 0.38; 0.30 | 0.701; 0.682 |
| K = 10 | 0.30 | 0.690 |
| Each column's norm times a persistent secret 1 ± 0.4; 1 ± 0.8 | 0.39; 0.29 | 0.709; 0.694 |
| One such factor of 1 ± 0.5 for all columns | 0.35 | 0.704 |
| A persistent secret K of 9 or 30 per class | 0.36 | 0.706 |
| A persistent secret weight of 0.5 or 1 per finding | 0.31 | 0.708 |
| No column for "no finding" | 0.42 | 0.709 |
| Each of an image's n classes gets 1 / n² instead of 1 / n; 1 / n⁴ | 0.31; 0.10 | 0.708; 0.702 |

Three more were reasoned, not built.

- **A persistent Gaussian offset per site.** To make eight jobs look like four, it needs a deviation of 0.45 per value. Forty such offsets are four times a job's whole noise.
- **The same noise in every job.** The others' shares cancel in a difference of two lists, and on other values it would void the patients' guarantee.
- **Less weight in each further job.** Later jobs fall below training alone, and a newer site dominates their sums.

**That the remedy had to be noise was a wrong guess.** Removing the signal was cheaper, and left room for a higher norm. But 1 / n² took the AUC of 11 small sites, whose images mostly have several findings, from 0.673 to 0.613.
So those images keep their mass at a small site, and share at most W at a large one. Their total then no longer follows the prevalences either. Four seeds; the sites of 350 patients are subsets of those of 1,000:

| W, norm, K | Worst of five labels, 1,000 patients | 350 patients | AUC, 2,500 patients | 150 patients | Correlated labels |
|---|---|---|---|---|---|
| None, 1.1, 20 (before) | 0.47 | 0.42 | 0.714 | 0.615 | 0.802 |
| 1 / n², 1.43, 28 | 0.39 | 0.35 | 0.718 | 0.609 | 0.794 |
| 30, 1.43, 28 | 0.18 | 0.20 | 0.714 | 0.613 | 0.777 |
| 100, 1.18, 28 | 0.15 | 0.22 | 0.712 | 0.614 | 0.792 |
| **100, 1.43, 28** | 0.19 | 0.27 | 0.717 | 0.616 | 0.793 |
| 100, 1.7, 28 | 0.22 | 0.33 | 0.720 | 0.617 | 0.792 |
| 150, 1.43, 28 | 0.22 | 0.32 | 0.718 | 0.616 | 0.798 |

The largest norm grows with the labels only because the leak of their co-occurrence is gone. A norm of 1.7 would gain 0.003, but leaves mid-sized sites little margin once the evaluations are added.

## Small rosters, and what it costs

| W at 11 or 12 hospitals | None | 300 (**chosen**) | 150 | 100 |
|---|---|---|---|---|
| One correct job, all rounds, 64 features | 0.37 | 0.29 | | 0.25 |
| AUC on the synthetic images of `test_small_cohort.py` | 0.673 | 0.661 | 0.632 | 0.608 |

W therefore follows the roster's share: 300 up to 12 hospitals, 225 with 16, and 100 from 36. What 12 hospitals still reveal comes from their evaluations.
Data with about three findings per image pays most (prevalences from 10% to 40%, one seed): 0.011 to 0.014 of AUC with 40 hospitals, about 0.013 with 16 and 0.008 with 12.

[Pair contrasts](pair-contrast.md) are unchanged. They were within the aims, and a job without a statistic has no AUC to spare.

## Results

`benchmarks/weight_schedules.py --equal-sizes`, seeds from 8000, all rounds. Each cell is the highest of labels 0, 6 and 13 and of both estimates; liars forge for label 13. Earlier figures of that label are in parentheses, and the starred ones had higher weights.

| Source, roster, seeds | Down for half | Two cohorts | Eight jobs, dropouts | Eight jobs, down for half | Liars |
|---|---|---|---|---|---|
| `0.02,0.3,0.3`, 40, 6 | 0.09 (0.13) | 0.21 (0.29) | 0.16 (0.27) | 0.23 (0.35) | 0.35 (0.50*) |
| `0.02,0.3,0.3x384`, 40, 6 | 0.08 (0.21) | 0.22 (0.33) | 0.18 (0.38) | 0.23 (0.48) | 0.31 (0.58*) |
| The same with 1 / n², label 13 | 0.20 | 0.34 | 0.34 | 0.45 | 0.42 |
| `0.02,0.3x384`, 40, 3 | 0.10 | 0.18 | 0.19 | 0.30 | not run |
| `0.02,0.3,0.3x384`, 16, 3 | 0.21 (0.34) | 0.55 | 0.36 | 0.41 | not run |
| `0.02,0.3,0.3`, 16, 4 | 0.24 (0.34) | 0.53 | 0.38 | 0.44 | 0.65 (0.4.0: 0.69) |
| `0.02,0.3,0.3`, 12, 4 | 0.29 (0.37) | 0.57 | 0.43 | 0.47 | not run (0.71); 0.63 at W = 100 |
| `0.02,0.3,0.3x384`, 12, 3 | 0.24 (0.38) | 0.62 | 0.42 | 0.47 | not run (0.74) |

Standard errors are about 0.03, so 0.29 is not clearly below 0.3, and these seeds also chose W. One label has no image with several findings, so it was not measured again.

The rosters in between, whose contrast norm also rose, were checked on the fresh seeds 8600 to 8603, for label 13 of `0.02,0.3,0.3` and without liars.
In the columns' order, 14 hospitals gave 0.22, 0.49, 0.33 and 0.37, and 20 hospitals 0.16, 0.40, 0.24 and 0.29. Training alone gave at most 0.18.

Whole simulated jobs on the fresh seeds 9100 to 9102, with this change and [the fewer pairs](kept-pairs.md). Each job's own noise moves its AUC by about 0.004.

| Hospitals, labels, patients | Before | Now | Aim |
|---|---|---|---|
| 40, 14, 150 | | 0.617 | 0.62 |
| 40, 14, 2,500 | 0.717 | 0.716 | 0.74 |
| 40, 14, 20,000 | | 0.749 | 0.76 |
| 40, 1, 2,500 | 0.735 | 0.723 | 0.75 |
| 16, 14, 2,500 | | 0.657 | 0.69 |
| `"off"`; without privacy | 0.763; not run | 0.763; 0.782 | 0.765; 0.78 |

The X-rays give 0.932 (before: 0.933), and 0.880 with a standard error of 0.011 if most sites have one class (0.893), over 20 jobs each. Their figures for 12 hospitals and `"off"` were not measured again.
Forty real processes matched the simulation before these changes, at 0.713 on seeds from 9000, and were not run again.

## Gains that were tried

The prototype again, against the final rules, with 2,500 patients. None was taken.

| Change | AUC |
|---|---|
| The whitening's variance offset at 0.1 or 0.6; its damping halved or doubled; no margin on the signal | Within 0.002, with one label or 14, also with 150 patients |
| K = 40 to 45 | +0.002 |
| A norm of 1.5 with one label, where liars already reach their limit | +0.002 |
| `"off"`: a step length of 1.8 or 4 instead of 2.7; `clip_norm` 1 (one seed) | Within 0.002 |
| `"off"`: `max_hospital_weight` 3,000 instead of 1,000 | +0.013, also in whole jobs |

The last is a setting, and the manual names it. As a default it would also triple the norm that passes for a healthy sum and coarsen the statistics' step, neither of which was measured.

## What remains

- A site of 100 patients hardly reaches W. The prototype gives its eight jobs 0.38, against 0.34 before, since K is higher. With 200 patients it gives 0.33 against 0.39.
- A small cohort's evaluations and test round still exceed 0.4 over eight jobs or two cohorts. Lower weights there leave most labels without an AUC ([small rosters](small-rosters.md)).
- Label counts other than 1 and 14 were not measured.
