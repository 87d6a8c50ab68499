# Counting cases before a study

## Problem

Nothing told a researcher whether enough hospitals have enough cases. The obvious answer, a sum of each site's counts with the patient's noise, is private for patients and useless for hospitals:
two cohorts that differ by one site give that site's counts within a few patients. All other statistics [carry no class counts](balanced-statistics.md) for that reason.

## Design

A hospital answers one question per label: does it have `min_cases` cases? The operator chooses the threshold and the cohort, so a series of jobs is a binary search on one site. No rule on cohorts can prevent that,
since coordinators choose the lists anyway. The noise must therefore cover a whole answer, and each job must cost enough budget to limit the series.

| Option | Noise per label, in hospitals, with 1 and 14 labels | Why not |
|---|---|---|
| A soft threshold over many cases, at the patient's sensitivity | Near 0 | Cheap in the ledger, so it can be repeated until a site's count is exact |
| Hard answers, with the job's epsilon for the whole hospital | 1.5, 5.5 | Used for `"vector"`. With 14 labels, an interval of ±11 of 40 hospitals says little |
| The same, with a budget that grows with the labels | 1.5, 2.9 | With 14 labels it costs a whole training job |
| **An answer that rises over the last L^(1/4) cases** | 1.5, 2.9 | Chosen for 0.5.0, and [replaced](../bugs/count-of-other-data-and-partial-answers.md) by hard answers. It grows as the test round's W does. With 14 labels, a site that lacks one case counts 0.48 |

One patient moves each of L answers by at most 1, and they are scaled by 1 / sqrt(L). Any change of a hospital moves them by at most L^(1/4), in any cohort.
Over the noise that is 0.68 with one label and 1.3 with 14. The weights of a default training job's test round, at 40 hospitals, have 1.8 and 3.0, and its other rounds add to that.
A higher epsilon scales the answers down to keep this ratio. A lower one does not scale them up, or cheap jobs would add up without limit.

Repeats and short lists lower all hospitals' weights by a factor that the model does not record. Each hospital therefore also sends a constant, and the result is a ratio to its sum.

## What it reveals

`python -m benchmarks.count_leakage SOURCE --split-count 16`: 40 hospitals of equal size, the threshold at their median, and cohorts that differ by the target. Cells are correlations with its surplus of cases, with standard errors of 0.03 to 0.05.
The training figures are from [whitened-head.md](whitened-head.md#case-mix).

| Source | Two counts | Two training jobs |
|---|---|---|
| `0.01` | 0.16 | 0.23 |
| `0.02` | 0.07 | 0.17 |
| `0.3` | 0.19 | |
| `0.02,0.3,0.3`, the commonest label | 0.17 | 0.29 |

That compares job with job. Four pairs of counts cost as much as one pair of training jobs, and gave 0.34 for `0.01` and 0.15 for 14 labels (`--pair-count 4 --split-count 10`).
So with one label, a site's lifetime budget spent on counts of it alone reveals more than the same budget spent on correct training jobs. Lying coordinators get 0.43 from one training job.

## Totals

With `hospital_level = "off"`, half of the squared norm goes to the numbers of patients, cases and negatives. The step of a statistic follows its largest possible value, and each hospital's noise must exceed the step.
By calculation, a range of 10,000 patients per site would already have given a noise of 100 with 14 labels, and one of a million 2,000. So a number is cut into seven segments, each four times as long as the last and scaled down as much.
One patient still moves only one of them. The decoder stops after the first segment whose sum shows that no hospital has filled it. The noise is then 3 patients for a rare single label, 9 with 14 labels,
and at most about a tenth of a large total. A site counts for at most 2.8 million patients.

At first the answers kept their short rise under `"off"`, and with half of the norm they were noisier than by default: a cluster of 12 reported 5 (0 to 11) for a true 12. They now rise over a tenth of `min_cases`, up to 10 cases.

## Independent check

A model that had written none of this derived the sensitivities and charges again. **They hold, and one count reveals less than one training job. Per unit of budget, counts reveal more.**

- A patient moves the answers by 1, or under `"off"` the answers and the totals by sqrt(1/2) each. The constant depends on no record, also if nobody is selected.
- With its repeats a count costs at most 7/9 of its budget, which gives a hospital an epsilon of 3.03 with one label and 6.52 with 14. With 64 labels it is 10.3.
- Neither a lower epsilon nor raising it between attempts makes an answer cheaper: a hospital's squared shift over the noise is at most sqrt(L) times its charge.
- A count spends 0.45, a default training job about 2.3, and the default lifetime limit is 23.8. So a site joins 52 counts.

The table has the [correlation](#what-it-reveals) for several pairs of counts, with the real answers and the real deviation (1.65) of 4 splits, and 200 draws of the noise each. The threshold is fixed; a search over it would reveal more.

| Source | 1 pair | 5 pairs | 10 | 25 |
|---|---|---|---|---|
| `0.02` | 0.12 | 0.27 | 0.34 | 0.44 |
| `0.3` | 0.13 | 0.29 | 0.36 | 0.47 |

This file had said that a lifetime of counts reveals less than lying coordinators get from one training job. It reveals as much or more. That needs an operator who signs 50 counts against one site, so the design stays, and the privacy page has the figure.
