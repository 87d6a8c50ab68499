# Compression under noise

## Problem

The goal was a tenth of the key per round within 0.01 of int8's AUC, with privacy on. Fewer bits cannot reach it, since the field must hold
a sum of 40: a value costs 13.3 bits of pad at 8 bits, 9.3 at 4 and 6.6 at 2. docs/training.md has the measured table.

## Fewer bits lose

Shared noise needs a deviation of 3 steps and a margin of 10 deviations, which only int8 has. At 4 and 2 bits each hospital adds all of the
noise, 3.2 times as much. Reaching a validation loss of 0.15 then takes 140 and 280 rounds instead of 50, so both spend more key than int8. The
Poisson binomial mechanism would fit in few bits, but needs a bound per coordinate, hence a random rotation and another accountant. It
could save half at most, and was not built.

Without noise, fewer bits work if the clip target is low. Validation loss after 300 rounds, by target fraction:

| Bits | First target | A tenth of it | A hundredth (chosen) |
|---|---|---|---|
| 8 (first target 0.1%) | 0.125 | 0.110 | 0.110 |
| 4 (1%) | 0.155 | 0.125 | 0.110 |
| 2 (10%) | 0.210 | 0.153 | 0.124 |

The first targets were wrong because the report averages square roots: one large hospital with a quarter of its values clamped reads as 0.02%.
With noise the first targets stay, since the clip symbols cannot resolve less, and since local noise makes all hospitals alike.

## Fewer coordinates win

Rotating blocks with error feedback send each coordinate once in W rounds, with W updates and W times the noise variance. The ratio of signal to
noise is the same as in a dense job; only a delay is added. One eleventh of the coordinates reaches a loss of 0.15 in the same 50 rounds.

- A stability estimate predicted divergence above a rate of about 5, for a delay of five rounds. Rates of 2, 5, 12 and 27 gave losses of
  0.185, 0.146, 0.119 and 0.108, all stable. The curvature falls quickly once most records are classified.
- Momentum is kept per block, with its time constant in rounds, so it turns into FedAvg from ten blocks on.
- Plain error feedback has unbounded sensitivity for a hospital that keeps missing a block. Scaling such a block down to W updates restores the bound.
- Keeping the noise in the residual was rejected: a hospital with 30 accumulated updates could meet nine that have one draw of noise each.
- Resending a block after an abandoned round could cost W rounds of budget, so with privacy the block is dropped, like a dense update.
- An old disk could send a stored block twice. Loading is therefore charged, which also removes the need for an fsync before each upload.
- Review found that a forged model could accumulate updates at a low cost and release them with little noise. The residual now records its cost,
  and is cleared if a round asks for more.

On the cluster, one eleventh cost 9.5% of the dense key, too close to the goal, because the checksum, the pad margins and the statistic rounds do not
shrink; one thirteenth costs 8.6 to 8.9%. With three hospitals killed and two paused in every round, 200 rounds at one eleventh reached a test AUC of 0.932.

A smaller head saves as much on this data (14,000 parameters: loss 0.112), but that depends on the task. `coordinate_fraction` keeps the
model and can be changed during a job. The default stays dense, because at the default cadence key is plentiful.
