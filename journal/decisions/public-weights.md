# One public weight per statistic round

## Problem

Each hospital lowered its own weight when a round was repeated. Lying coordinators could repeat a centering, evaluation,
calibration or test round without one hospital until the others had weight 0, then include it and read its values.

## The design, built in commit `5d63ef8` and rejected

It lowers the leak only from 0.84 to 0.80, at the costs below, so the leak is still open. The next attempt should start from
that commit and allow one weighted upload per hospital and statistic.

The plan's encoding carries one weight. A hospital pays for exactly that weight or declines, so a sum with any signal
has at least 10 honest hospitals at equal weight. Decoding divides by the weight. Training rounds are unchanged.

The leader plans what a hospital can afford after every earlier round and attempt. For a job of 100 rounds:

| Attempt | 1 | 2 | 3 | 4 | 12 | 13 and later |
|---|---|---|---|---|---|---|
| Centering, test | 1 | 0.35 | 0.25 | 0.18 | 0.01 | 0 |
| First evaluation | 1 | 0.94 | 0.88 | 0.61 | 0.18 | 0 |
| Calibration | 1 | 0.58 | 0.33 | 0.14 | 0.02 | 0 |

- Only a plan with an upload or a declined weight counts. Counting every plan would let a key outage erase the test result.
- A declined weight is no failure, so it suspends no hospital. A new leader starts at attempt 1, and declines move it on.
- A centering or test weight below 1 is limited like a repeat, even in a hospital's first upload. Otherwise the leader
  could split the cost of 1.25 evenly, which by calculation halves the variance of the differences below.

## What remains

`benchmarks/prevalence_estimates.py`: X-rays, 40 hospitals, 60 rounds, ten splits, standard errors up to 0.04.

| Estimate | Correlation with surplus | With prevalence |
|---|---|---|
| Isolated test round, before | 0.84 | 0.74 |
| The same, now | declined | declined |
| Disjoint groups of 10, test / calibration | 0.19 / 0.19 | 0.22 / 0.19 |
| Differences of test attempts | 0.80 | 0.66 |
| The same, if repeats share 1/32 of the cost instead of 1/4 | 0.52 | 0.48 |
| Differences of calibration attempts | 0.44 | 0.52 |

The guess that equal weights would remove most of the leak was wrong. The target joins one group of 10 in the first
attempt and another group in the repeats, and both groups cancel. The benchmark starts from fresh budgets for each target
and uses the honest schedule, so other schedules may do better. Centering and evaluation rounds were not measured.

A share of 1/32 was not adopted: one abandoned test round would have 8 times the noise instead of 2.8, and calibration
attempts reveal as much. Only one weighted upload per hospital and statistic removes the differences, and then one
abandoned round loses that statistic. In training rounds, weights still differ by budget and staleness.

## Costs

- The model charges up to 6 attempts for a gap in round IDs. If a failover leaves such a gap just before an evaluation,
  later evaluations and the calibration get a lower weight, even if no hospital paid for those attempts.
- Each declined plan costs key and a backoff of the scheduler.
