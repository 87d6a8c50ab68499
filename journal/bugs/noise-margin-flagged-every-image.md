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

**Open.** A further check, by a model, found that 31 of 84 thresholds miss 0.9 with 14 labels and a quarter of subtle positives (0.5.0: 77). For scores after a sigmoid, 23% flag every image at the default noise, which has an expected failure.
