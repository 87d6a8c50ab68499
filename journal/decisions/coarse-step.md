# Resolving the noise in 1.6 steps

## Problem

Key cost follows the logarithm of a sum's deviation in steps. Each hospital's noise was 4.5 steps wide only for the rounding proof, which
bounded an additive distance by exp(-pi² s²) and so had to survive a factor of exp(epsilon). The same factor broke the saturation term: 10
deviations added 17 to delta at epsilon 32.

## Options

| Argument | Error per value | Steps for 2^-60 at h = 28 |
|---|---|---|
| Multiplicative, adding one hospital at a time | the first pair dominates: exp(-pi² s²) | 2.1 |
| **Multiplicative, Poisson summation over the whole lattice A_(h-1)** | 2h exp(-2 pi² s² (1 - 1/h)) | 1.56 |
| The same with a discrete Gaussian centered on the real value | the same | 1.56 |

A multiplicative error adds to epsilon and is not amplified by it. The discrete Gaussian would save the rounding variance of 1/12, which is 3.4% of the
noise, but needs a rejection sampler per value; it was not built. 1.4 steps would gain 0.16 bits and cover only 10^11 values. A test convolves exact
distributions at 0.7 to 1.2 steps, where float64 shows the error, and finds it between a third of the bound and the bound.

The narrower noise leaves 35 deviations below the int8 bound and still a range of 46 deviations for the values (before: 10 and 18).

## Each change by itself

Real X-rays, 40 hospitals, five dropouts, 200 rounds, means of 16 splits. The standard error is 0.0016 with the hospital bound and 0.0005 without.

| Change | Deviation of a sum of 35 | Test AUC, `hospital_level = "off"` | Test AUC, with the hospital bound |
|---|---|---|---|
| 4.5 steps, noise for 28 honest hospitals | 26.7 steps | 0.9348 | 0.9275 |
| **1.56 steps** (759b6f7) | 9.4 steps, 1.5 bits less | 0.9345 | 0.9268 |
| 1.56 steps, noise for 10 honest hospitals | 9.6 steps | 0.9328 | 0.9189 |

The last column predates the last tuning in hospital-statistics.md; after it, both steps gave 0.9288. The step follows the plan's minimum, so a raised minimum gains accuracy and costs no key.

## CPU time

Milliseconds per update of 150,000 values on one AMD EPYC core of a loaded machine, two runs each:

| | Encode | Apply the sum | Digest |
|---|---|---|---|
| 8813761 | 4.76, 4.64 | 0.84, 0.77 | 0.55, 0.54 |
| now | 0.99, 1.29 | 0.51, 0.70 | 0.51, 0.57 |

NumPy's ziggurat calls the generator once per value, in float64. Box-Muller in float32 on one block of AES-CTR output uses SIMD throughout. A 32-bit word
would end the tail at 6.8 deviations, which a job reaches, so small words get a second one. Work in chunks of 30,000 values and a digest without a
serialized copy keep the learning code at 187 MB for 12 million parameters and 416 MB for 32 million; 4 million took 240 MB before.
