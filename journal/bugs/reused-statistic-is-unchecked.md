# A reused statistic is not checked against the features (open)

**Found** by a model's [review of the privacy claims](../decisions/privacy-check-0.5.md). A job takes the statistic of any earlier job with the same key, whatever its data set.
A site may not refuse it by its own features, since one record could decide that, and a second measurement would cost budget and reveal case mixes. So these attempts read only sums that a job releases anyway. All failed.

## What a wrong statistic costs

The built-in head, 40 hospitals, 60 rounds, and the mean exact test AUC of 8 seeds. The statistic comes from changed features, as in `benchmarks.reused_statistic`.

| Statistic of | X-rays | One label, 2% | 14 labels |
|---|---|---|---|
| The job's own data | 0.933 | 0.839 | 0.855 |
| A quarter of the first label's positives | 0.937 | 0.834 | 0.853 |
| Shifted features | 0.933 | 0.819 | 0.834 |
| Negated features: the opposite center | 0.933 | 0.824 | 0.842 |
| Permuted features: an unrelated center and covariance | 0.938 | 0.759 | 0.753 |
| None | 0.928 | 0.823 | 0.825 |

The first guess was to detect a wrong center and then drop the statistic. That would gain nothing: even the opposite center is no worse than none. Only a wrong covariance is.

## Checks on released sums

The table gives each value's range over the seeds, with the one rare label.

| Value | Own | Other case mix | Negated | Permuted |
|---|---|---|---|---|
| Mean square of the summed contrasts after 3 rounds, over the noise's | 1.25 to 2.47 | 1.09 to 2.03 | 1.05 to 1.72 | 1.09 to 1.83 |
| The same after all rounds | 9.7 to 13.6 | 8.0 to 13.2 | 5.8 to 8.6 | 8.9 to 15.6 |
| Their component along the whitened center, in deviations | 0.1 to 7.6 | 2.8 to 9.3 | 4.6 to 12.2 | 3.2 to 11.0 |
| Distance from 0 of the midpoint of the classes' mean logits, from the calibration's curves | 0.8 to 3.3 | 0.2 to 1.6 | 0.2 to 3.6 | 0.2 to 3.0 |

None separates the harmful case from a right statistic. A class contrast cancels the center on purpose, to hide the case mix.

**The contrast's spectrum** looked better. With a prevalence of 5% and 12 seeds, the statistic's 8 leading directions of 64 hold 45% to 92% of the squared contrast if it is the job's own, and 5% to 39% if it is permuted.
Dropping the statistic then would raise the AUC from 0.760 to at most 0.843. But that separation comes from the cohort, whose finding lies along the strong directions. For a finding that moves all features alike, the *right* statistic gives 7% to 28%.
The check would drop it in all 12 jobs, and lower their AUC from 0.848 to at most 0.834. A difference of class means does not show the covariance, so the check cannot tell a wrong statistic from a subtle finding.
Using the plain contrast as the weights instead gives only 0.778 with the permuted statistic, and 0.761 for that finding.

## Encoders that differ only on black pixels (fixed)

Twenty changes of the preprocessing were applied to 20 small random encoders, and their centers compared on real X-rays. The fingerprint's images had no black pixel.
So every pair that replaces black by gray, or inverts an image with a dark border, had one key, and 16 of 20 that replace nearly black pixels. The table has the mean test AUC of five seeds: a linear module, 40 hospitals, 40 rounds.

| Black padding added | Distance of the centers, over the features' spread | Own center | The other encoder's | None |
|---|---|---|---|---|
| None | 0.2 | 0.778 | 0.779 | 0.684 |
| An eighth of the image | 0.9 | 0.809 | 0.719 | 0.643 |
| A third | 1.9 | 0.795 | 0.663 | 0.621 |

The first plan was a second fingerprint that only stops the reuse. That would be worse than the bug, so the encoder needs its own release.
From cluster version 2 on, the key also has the outputs for the five images with a black border, rounded to 0.5. None of those 56 pairs has one key now.
A key without that part, as of 0.5.0, is an alias of all that extend it: the leader reuses its statistic, a site confirms only one of the two, and a decision on one covers the other. So no encoder of 0.5.0 gets a second release, and such a pair keeps the center that it shares today.

**Cost.** More pairs of similar encoders get two releases, which can be compared: of 40 that differ by a clamp, 26 have one key instead of 31. A white corner in the images was dropped, because it split 13 of 20 pairs whose centers were equal.
One pair with another gamma and 16 with another epsilon in a logarithm still share a key, with centers up to 0.3 spreads apart. No finite set of images covers every function.

Tests: `tests/learning/pytorch/test_encoder_identity.py`, and those of the alias in `test_record.py`, `test_statistics.py` and `test_restrictions.py`.

## Not tried

- **A vote of the sites** on whether the statistic fits their features, under the noise of a hospital-level sum. It needs a further round and a share of the budget in every job that reuses one.
- **Training with and without the statistic**, and letting the vote decide. It would divide the budget of every job that reuses one.

Test: `test_job_does_not_take_the_center_of_other_features`, an expected failure.
