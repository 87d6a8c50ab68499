# The defence against differences between sums

## Problem

With five dropouts per round, least squares on 600 sums and lists recovers the median hospital's mean update at cosine 0.95.

## The estimates

`padsum leakage` scores against the update before noise. Scoring against the recorded, noisy update would flatter the
defence, because that vector is almost all noise. Each hospital gets its best score over three windows of rounds. Projection
uses 1 to 30 singular vectors of the sums or of the estimates. The repeated round uses the smallest lists that a lying coordinator can
have (11 honest hospitals against 10), in the first training round and in the middle. The late joiner is the largest hospital.

The first results looked perfect, with no cosine above 0.08. That is mostly dimension: the noise has 150,000 coordinates, while
gradients lie close to 577, since all hidden units move alike. So every estimate has a second form (*) that first averages over the units.

## Comparison

Built-in backbone, 40 hospitals, five dropouts, 600 rounds, one split, in one process. Cosines are median / maximum.

| Defence | Validation loss | Test AUC | Least squares | Directions | Repeat | Late join | Least squares* | Directions* |
|---|---|---|---|---|---|---|---|---|
| none | 0.112 | 0.933 | 0.95 / 1.00 | 0.91 / 1.00 | 0.96 / 1.00 | 0.65 | 0.92 / 0.96 | 0.88 / 0.96 |
| control variates | 0.106 | 0.935 | 0.92 / 0.98 | 0.90 / 0.98 | 0.94 / 1.00 | 0.78 | 0.92 / 0.97 | 0.91 / 0.97 |
| **shared noise, epsilon 8** | 0.114 | 0.931 | 0.00 / 0.01 | 0.01 / 0.05 | 0.00 / 0.01 | 0.00 | 0.04 / 0.16 | 0.22 / 0.86 |
| both (local noise) | 0.149 | 0.927 | 0.00 / 0.01 | 0.00 / 0.01 | 0.00 / 0.01 | 0.00 | 0.02 / 0.11 | 0.06 / 0.16 |
| shared noise, epsilon 4 | 0.117 | 0.940 | 0.00 / 0.01 | 0.01 / 0.02 | 0.00 / 0.01 | 0.00 | 0.05 / 0.12 | 0.16 / 0.78 |
| shared noise, epsilon 2 | 0.136 | 0.916 | 0.00 / 0.01 | 0.01 / 0.01 | 0.00 / 0.01 | 0.00 | 0.04 / 0.14 | 0.12 / 0.42 |
| shared noise, epsilon 1 | 0.166 | 0.930 | 0.00 / 0.01 | 0.00 / 0.01 | 0.00 / 0.01 | 0.00 | 0.02 / 0.11 | 0.09 / 0.14 |

Two more splits at epsilon 8 gave test AUCs of 0.934 and 0.935 (undefended: 0.929 and 0.931), and at most 0.06 in the plain estimates.
The repeated round with the head's structure reached 0.16, 0.31 and 0.22 on the three splits.

Control variates were expected to hide the mean update. They do not: a hospital's variate starts at zero and follows its update with a
delay, so early windows, a late join and a repeated round all show it. They do offset the bias from absent hospitals. With noise they
feed a hospital's past noise into its uploads, the shared-noise proof fails, and each hospital must add all of the noise. So they are off.

## What remains

Directions* reaches 0.86. Scoring each estimate against another hospital gives the same maximum, because the estimate is one
direction, the one between the classes, and any hospital with a skewed prevalence lies along it. That control shows that the maximum
is a poor measure; it does not show that nothing leaks. The sign and size of a hospital's coordinate along that direction do leak, for large hospitals.
The lower values at epsilon 1 and with local noise only mean that the singular vectors no longer find the direction, which an adversary
with similar images would know anyway. Paying for that with a validation loss of 0.15 to 0.17 would buy a number and no protection, so epsilon stays 8.

A bound on each hospital's summed gradient was tried as well (typical norms are 22 at the start and 3 later; the largest are 72 and 12):

| Bound | none | 30 | 12 | 5 |
|---|---|---|---|---|
| Directions*, maximum | 0.83 | 0.81 | 0.77 | 0.58 |
| Validation loss | 0.104 | 0.108 | 0.108 | 0.111 |

It does not reach 0.3, and a good value depends on the data, so it was left out. Short jobs have less noise per round and larger gradients:
after 30 rounds, least squares* reaches 0.68 and plain projection 0.32, each equal to its control. The epsilon is the same.

## Mechanism

- **Gaussian before rounding, not Skellam or discrete Gaussian.** At three or more steps of deviation, the sum of rounded Gaussians is a
  post-processing of the Gaussian mechanism up to 1e-38, so the exact Gaussian accountant applies. A test shows the dependence on the single
  values at 0.3 steps and its absence at 3. The step puts the noise at 4.5 steps, which leaves room for policies from 2 to 22 honest hospitals.
- **AES-CTR.** For 150,000 normal values: SFC64 1.9 ms, PCG64 2.1 ms, AES-CTR 2.2 ms, ChaCha8 3.6 ms; `os.urandom` takes 3.2 ms for the bytes alone.
  A cryptographic generator costs 0.3 ms and 5 MB.
- **dp-accounting stays out of hospitals.** Importing it takes 1.6 s and brings a process to 113 MB. A subprocess per hospital and job would have
  the same peak. Hospitals invert the Gaussian privacy profile themselves, and a test compares the two from epsilon 0.01 to 500.
- **The budget is spread again in every round.** A fixed multiplier with 5% of slack stalls a job whose abandonment rate is higher. Gaussian costs
  compose even when chosen adaptively, and the same rule handles a change of `rounds`. Jobs of 300 and 600 rounds end at epsilon 7.8 to 7.9.
- **Clip counts are free.** A plain count has the sensitivity of a whole hospital: with 4% of the budget, its noise would be 390% of its range.
  A clamp is firmly non-expansive, so the norm of the capped excess rides along at no cost.
- **A lifetime limit.** A budget per job alone would let a coordinator renew it by starting jobs.
