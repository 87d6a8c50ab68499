# Detecting a plug-in that fails everywhere

## Problem

With privacy, a failure may depend on one patient, so a hospital hides it and sends noise. A Flower client that read `config["server_round"]` failed at all 12 hospitals of a real cluster.
The job finished healthy, at its whole budget, and `simulate_job` returned a model for it.

## Options

| Option | Verdict |
|---|---|
| Report the error, or decline the round | One record could decide that, without noise. Kept only for a missing file, name or import. |
| Call `fit` during `job start` | The operator's machine has no data, and says nothing about round 300. |
| A first round that counts successes, for 5% of the budget | A standard error of 3 sites. It costs every job 5%, and misses later failures. Repeating it costs more. |
| Test whether the sums' norm exceeds that of noise | In 150,000 dimensions the signal adds less than the norm's own scatter, and a converged model looks alike. |
| A signal in every training upload | Chosen. |

Only the last was built.

## The signal

The noise of an opaque update covers a distance of 2, between two opposite updates. A failed hospital's update is 0, which uses only 1 of that. The rest, sqrt(3) in a new coordinate, is free.
Rounds that cost 5% of the budget together measure the count as well as the dedicated round would. The signal is spread over 16 values so that it fits the update's step, and is
left out of the check of a sum's norm, whose bound would otherwise grow by sqrt(3).

A module has no such slack: one patient uses all of its sensitivity. Three designs were dropped on paper:

- A flag for "every image has failed". One more patient clears it and adds a gradient, which needs 32% more noise.
- The number of failed patients, capped at 1. It is free, but one bad image at each site would pause the job.
- A signal that grows as the sum's norm falls below 1. It is free only if small sums shrink, which changes what small sites teach.

The share of the failed patients, with a denominator of at least 10, moves by 0.087 with a good patient, so the sum shrinks by 0.4%. The signal has the budget's weight, but not the lower ones for large rosters and short lists,
which exist to hide a case mix.

## The test

A CUSUM of "all fail" against "none fails" starts again from 0 while the job is healthy, so it finds a failure in round 51 as quickly as in round 1. Its threshold is a log-likelihood ratio of 14.
By calculation, that alone would pause about every other job of 40 hospitals of which 10 fail, and one slow import could pause any large federation. So failures must also have cost 5% of the budget.
[The manual](../../docs/privacy.md#failures) has the measured delays. They fall with the square of the number of hospitals, and 12 hospitals at epsilon 2 paused in 1 of 40 jobs: that is the guarantee at work, so
`job start` warns instead.

The evidence is part of the model, so every replica and hospital computes the same, and a new leader pauses the job too. Resuming clears it.
`simulate_job` protects nobody, and raises the first error once most hospitals fail in one round.

## Limits

An opaque plug-in's `predict` has [its own signal](../bugs/failing-predict-spent-the-budget.md). A `fit` that returns its input [has failed too](../bugs/unchanged-parameters-spent-the-budget.md). A module's evaluation has no signal, and its failure shows only as a low or missing test AUC, of which `job wait` and the report warn.
