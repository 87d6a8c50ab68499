# Updates from slow sites

## Problem

A slow site's update is computed on an old version. Dropping it loses that site's records; applying it at full weight may undo progress.

## Measurement

Twenty of 40 hospitals need a fixed number of rounds per update. Built-in head, default privacy, five dropouts, 300 rounds, rate x rounds = 6,000.
Cells are validation losses on two splits; the noise moves one run by about 0.005.

| Delay in rounds | Full weight | **1 / sqrt(lag)** | 1 / lag |
|---|---|---|---|
| 3 | 0.111, 0.110 | 0.108, 0.106 | 0.114, 0.111 |
| 10 | 0.138, 0.120 | 0.119, 0.122 | 0.118, 0.119 |
| 30 | 0.119, 0.125 | 0.114, 0.116 | 0.103, 0.119 |

Without the slow hospitals the losses are 0.131 and 0.119.

The mean is 0.125 without them, 0.121 at full weight, and 0.114 with either weight. Full weight can be worse than leaving them out, at a delay of 10.
The square root was chosen because it keeps more of a slightly late update, the common case. A lag of one round, which pipelining causes, keeps its full weight.

The hospital applies the weight, since the server sees only sums. It scales the signal and not the noise, which the other participants depend on.

## Overlapping rounds

With overlap every update is stale, so a lag of up to two rounds now keeps its full weight. With one label that costs nothing: the test AUC over 16 splits
was 0.9268 without and 0.9263 with two unfinished rounds. The synthetic task with 14 labels is worse conditioned, and a short job takes large steps.
Cells are test AUCs, from two to four splits:

| Rounds | Momentum, in rounds | No overlap | One unfinished round | Two |
|---|---|---|---|---|
| 60 | 1 | 0.645 | 0.636 | 0.626 |
| 200 | 10 | 0.647 | | 0.643 |
| 200 | 2 | 0.647 | | 0.647 |
| 600 | 3 | 0.648 | | 0.647 |

So momentum spans 0.7% of a job with bounded hospitals, and a job may have one unfinished earlier round per 100 of its rounds.

## The weight under the hospital bound

Three `real_training` runs that trained ahead had test AUCs of 0.8885, 0.919 and 0.926 at round 252, against 0.923 three times without.
The guess was that the [longer step](balanced-training.md), momentum and delay oscillate. It was wrong: the delay costs almost nothing, and **the weight caused a loss**.
The weight was chosen before the bound, when sums had far more signal than noise. It scales only the signal.

`simulate_rounds` with 32 of 40 hospitals, 8 units, and the same noise in each row. Every update has the given lag; the limit on overlap is lifted.
Cells are test AUCs: the mean from 25% to 50% of the job, then the final one. Unpaired standard errors are 0.001 to 0.008.

| Cohort (splits) | Rounds | Lag | No lag | 1 / sqrt(lag - 1) | Full weight |
|---|---|---|---|---|---|
| X-rays (4) | 60 | 1, 2 | 0.924, 0.932 | the same as full | 0.924, 0.932 |
| | 60 | 3 | | 0.920, 0.931 | 0.924, 0.932 |
| | 60 | 6 | | 0.915, 0.929 | 0.925, 0.932 |
| | 60 | 12 | | 0.915, 0.928 | 0.926, 0.932 |
| | 600 | 1, 2 | 0.926, 0.929 | the same as full | 0.926, 0.929 |
| | 600 | 3 | | 0.920, 0.925 | 0.926, 0.929 |
| X-rays (3 or 4) | 300 | 1, 2 | 0.928, 0.929 | the same as full | 0.928, 0.929 |
| | 300 | 3 | | 0.925, 0.927 | 0.929, 0.930 |
| X-rays (2) | 600 | 12 | | 0.882, 0.905 | 0.928, 0.932 |
| | 600 | 30 | | 0.867, 0.896 | 0.928, 0.932 |
| X-rays, 260 units (1) | 600 | 1 | 0.930, 0.930 | the same as full | 0.930, 0.930 |
| | 600 | 3 | | 0.926, 0.929 | |
| ResNet-18 (1) | 200 | 4 | 0.930, 0.941 | 0.906, 0.926 | 0.929, 0.941 |
| | 200 | 10 | | 0.880, 0.907 | 0.927, 0.940 |
| 14 labels, 96,000 images, 1 unit (1) | 200 | 4 | 0.627, 0.642 | 0.600, 0.621 | 0.617, 0.639 |
| | 200 | 10 | | 0.576, 0.600 | 0.593, 0.632 |
| | 600 | 6 | 0.628, 0.640 | 0.587, 0.606 | 0.626, 0.639 |

At full weight the X-rays' AUC varies along the job by the same 0.003 with and without a lag. Only 14 labels at a lag of 5% of the job begin to oscillate (0.012 against 0.004).
So bounded gradients count their lag in fortieths of the job, and keep the full weight up to 5% of it. Beyond that the weight falls as before, since 14 labels were not measured there;
with one label that costs 0.002 at lags of 6 and 12 in 60 rounds. Other jobs keep the old weight. An upload is charged the same at any lag, and no weight exceeds 1.

With 20 hospitals that need 3, 10 and 60 of 300 rounds per update, the final AUC rose from 0.888, 0.848 and 0.847 to 0.896, 0.860 and 0.848. Full weight gives 0.850 in the last case.

### What the weight does not explain

- **Real lags are mostly short.** `real_training` across 60 ms, with 20,000 parameters on a loaded machine, encoded a quarter of its updates at a lag of 3 or more.
  One run before the change had 0.930 at round 237, and one after it 0.916 at round 243.
- **One version in mid-job is noisy.** Ten noise seeds on one split at a lag of 1 gave 0.916 to 0.937 at round 252, with a standard deviation of 0.008. Single runs cannot show the gain. No seed came near 0.8885, which was not reproduced at that lag.
- **Short lists cost AUC.** Those runs listed 28 hospitals, with a `min_participants` of about 23. That scales the values by 0.77 and adds noise. A `min_participants` of 24 instead of 29 with 32 listed
  lowered 0.926, 0.929 to 0.920, 0.925. Without the scaling, which privacy needs, it gave 0.924, 0.927. A step that compensates for the scaling was worse: 0.917, 0.922. The slow hospitals above shorten the lists far more.
- A centering round at weight 0.35, as in a repeat, cost nothing: 0.928, 0.931.
