# A probe before the centering round

The probe remains. The repeats below were replaced by a [single release](feature-statistic.md).

## Problem

The centering round is a job's first, so no earlier sum has checked its senders. A rejected sum is still revealed, and its repeat has a third of the weight,
since the difference of two sums would show a hospital. With 24 hospitals, one that sent random bytes from the start cost 0.014 to 0.027 of AUC.

## Options

| Option | Verdict |
|---|---|
| More weight for repeats | Weakens the protection of hospitals. |
| Use the spoiled sum | Random bytes have 10 times the deviation of the noise; the repeat has 2.8 times. |
| The leader remembers who has been in a correct sum | Lost at a failover, and stale in a job that starts weeks after the last. |
| **The model lists the probes that have passed** | Chosen. A centering plan is a [probe](suspect-search.md) until each of its senders is on such a list, for at most three lists. |

A probe costs no budget and the key of 16,000 values. It adds a saved round, and with paced rounds one interval. A federation without dropouts needs one. A faulty hospital that
misses one round in eight escapes three with probability 1/512. The test round is as costly to repeat, but follows the whole job's checks.

## Results

24 features, 81 rounds, 24 hospitals of which 6 miss each round; means of 24 jobs, standard errors 0.002.

| Random bytes from | Before | Now |
|---|---|---|
| Nobody | 0.954 | 0.958 |
| One hospital, from the first round | 0.934 | 0.952 |
| One hospital, from the second | 0.949 | 0.951 |
| Two hospitals, from the first | | 0.942 |

The start of a fault no longer matters. What remains is the loss of the hospitals themselves: lists of 16 instead of 18 have less signal and a lower list weight.
Those figures precede the [class contrast](class-contrast.md). With it, the four rows were 0.948, 0.938, 0.940 and 0.931 before the [gain on the step](constant-rate.md).
On the X-rays, two faulty hospitals of 24 cost 0.006 ± 0.002 (30 jobs each, three dropouts).
An intermittent fault can pass the probes, and a closed centering round can be lost; both still lead to a repeat.

## The probe narrowed the centering round's field

All three runs of `real_training` abandoned their first centering round, with "the sum does not fit prime=83". The probe has the
centering round's task, so its sum of noise became that task's history of magnitudes. The learning simulation has no field, and
did not show it. A probe's sum is now left out of the history.
