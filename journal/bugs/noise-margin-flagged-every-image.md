# Under strong noise, the sensitive threshold flagged every image

**Found by** a check of the [measured threshold](sensitive-threshold-missed-its-target.md), by a model that did not write it, before the release. That fix caused this bug.

**Cause.** The threshold is where the positives' share plus one deviation reaches 0.1. With 14 labels the deviation alone is near 0.1, and the noise in the empty tail also made the prior there as wide as at the center. The fix had been measured with one label only.

**Fix.** The margin is at most 0.04, and the prior's width follows the smooth fit as the noise grows. These are 167 labels of 12 simulated jobs, each with 14 labels, 40 hospitals and epsilon 8:

| | Mean sensitivity | At least 0.9 | Mean specificity | Specificity below 0.02 |
|---|---|---|---|---|
| Before | 0.973 | 93% | 0.16 | 43% |
| After | 0.932 | 77% | 0.34 | 5% |

The limit alone left 12% to 22% of such thresholds on made-up sums, and a prior from the fit alone brought back the missed tail (0.87). Limits of 0.03 to 0.05 and a crossover of 0.15 to 0.25 gave similar figures.
The chosen pair is the one among six that met all existing tests, two of which are near their limits, so it is not an optimum.

**Cost.** With many labels, one threshold in four misses 0.9. The report gives its measured sensitivity.

**Test.** `test_sensitive_threshold_rarely_flags_every_image_under_strong_noise`.

**Open.** A further check, by a model, found that 31 of 84 thresholds miss 0.9 with 14 labels and a quarter of subtle positives (0.5.0: 77).
`test_sensitive_threshold_mostly_reaches_its_target_under_the_noise_of_many_labels` is the expected failure: 46 of its 60 thresholds reach 0.9.

## After a sigmoid

That check also found that 23% of the thresholds flagged every image for scores after a sigmoid, at the default noise. Those crowd just above 0, and the smooth estimate spread them below it.
The negatives' curve jumps there. Below a jump of 0.3 within 0.25 logits, the positives' share is now bounded by the negatives', at 0.4 of the separation that the AUC implies. Each cell has 80 made-up sums, before and after:

| Scores, noise | Flag every image | Mean sensitivity | At least 0.9 |
|---|---|---|---|
| Sigmoid, one label | 28%, 3% | 0.932, 0.909 | 75%, 75% |
| Sigmoid, 14 labels | 44%, 19% | 0.907, 0.887 | 54%, 51% |
| Tanh, one label | 39%, 39% | 0.968, 0.968 | 89%, 89% |
| Normal, one label | 1%, 1% | 0.944, 0.944 | 95%, 95% |

The first version bounded the share everywhere. If 15% of the positives score below all negatives, none of its thresholds reached 0.9, against 66% before and now; with the noise of 14 labels, 42% before and 35% now.
A second version took a jump in any step. It helped after a tanh, but widened the specificity's intervals of small sites beyond a test's limit.
The second and third rows were [fixed later](squashed-scores-flagged-everything.md), and `test_sensitive_threshold_rarely_flags_every_image_after_a_sigmoid` passes.
