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
