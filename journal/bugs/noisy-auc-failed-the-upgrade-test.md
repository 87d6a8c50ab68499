# A noisy model failed the upgrade test once

**Found** in one run of `tests/released/test_upgrade.py` for 0.2.0, at high load: an AUC of 0.798 against a limit of 0.8. Only the model file remained. A model analyzed it.

**Cause.** The continuation had kept its initial model. A warm start takes its signal two standard errors below the estimate, so unlucky noise leaves the initial direction.
That was 0.2.0's model after 34 of 150 rounds. The noise of both jobs has no seed.

| Weights | AUC on the test's 200 images | Cosine with the mean final model | Relative deviation of the scores |
|---|---|---|---|
| 13 initial models of 0.2.0, one from a real run | 0.80 to 0.88 | 0.29 to 0.40 | 0.44 to 0.56 |
| 24,000 simulated continuations, median | 0.895 | 0.54 | 0.84 |
| The failed model | 0.798 | 0.23 | 0.45 |

The simulation drew new noise for the exact sums of the real training code. A real run, at a load average of 130, had as much signal as the simulated ones, and an AUC of 0.898.

| Share of the budget in saved rounds | Keeps the initial model | At most 0.8 on 200 images | On 1,000 images |
|---|---|---|---|
| 100% | 0.4% | 9 of 34,000 | 1 of 20,000 |
| 70% | 8% | 9 of 10,000 | 0 of 10,000 |
| 50% | 29% | 30 of 10,000 | 6 of 10,000 |

The failed run may have lost rounds, but its logs are gone.

**Change.** The test measures on 1,000 images of the same seed. The limit and the federation's work are the same, and the median is 0.889 instead of 0.893. The failed model has 0.803 there.

**What remains.** That removes the error of the small sample, not the noise: about one run in 10,000 still fails, more if the initial model is below 0.8. The job has model format 6, whose arithmetic is fixed.

**Wrong guess.** Twice as many training images gave the same signal, because each hospital's contribution is bounded.
