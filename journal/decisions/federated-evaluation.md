# AUC from noisy sums

## Problem

The validation split has 476 records, 133 of them negative, and every value in a masked vector must carry noise. Ten evaluations at epsilon 8 put
a deviation of about 4 records on each sum over 40 hospitals.

## Options

The errors of the rejected options are calculated, not measured.

| Encoding | Standard error of the AUC |
|---|---|
| plain histogram, 16 bins | 0.09 |
| plain histogram, 32 bins | 0.13 |
| **+-1 per threshold, and a count** | 0.045 to 0.05, whatever the number of thresholds |

In a plain histogram, the noise of every empty bin above the negatives counts as misranked records. In the cumulative form, the noise of a threshold
matters only where the other class has mass, and averages out there. Isotonic regression and clamping the curves were rejected, because both turn
noise at the ends into false mass and bias the area downwards. Only the final AUC is clamped, which is why a curve often shows 1.000.

The short vector is repeated to about 16,000 values at a scale that keeps its norm. That gives int8 the range for counts at no privacy cost, and the
scatter between the repeats measures the real noise, whatever the participants and their policies. A test finds the reported error within 25% of the
observed one. Without noise the estimate is within 0.003 of the exact AUC in most runs, and 0.007 at worst.

## The best version

With an error of 0.05 and true differences of 0.005, the highest score is a lottery that an early, weak version can win. A later version therefore replaces the
best unless it is more than two standard errors of the difference below the highest score. With little noise this is the plain maximum.

That rule alone hardly ever rejects a version. A private job therefore has five evaluations instead of ten, and spends a quarter of each on a vote: every hospital
compares the latest and the best version on the same patients, and sends the sign. With 60 hospitals of 500 patients and two evaluations, 30 runs each:

| True change of the AUC | Earlier version kept by the AUC rule | With the vote |
|---|---|---|
| -0.006 | 7% | 100% |
| -0.002 | 0% | 100% |
| +0.005 | 0% | 0% |

With a dozen validation patients per hospital, expect no significant vote. Since model format 7, [weaker evidence counts too](../bugs/best-version-on-small-splits.md).

## Not done

Class counts hardly change between evaluations, so reusing them would remove up to a third of the variance. Participation changes them, and the gain did not justify the bias.
