# The sensitive threshold missed twice as many cases as stated

**Found by** an independent test of the researchers' clients, by a model. With a quarter of subtle positives and no privacy, the threshold for "at least 0.9" had a validation sensitivity of 0.82. A module that ends in a sigmoid had 0.72.

**Cause.** The threshold was the tenth percentile of a fitted normal distribution. All tests had drawn normal scores.

**Fix.** From model format 7 on, it follows the measured curve, with a margin of one standard deviation, on a grid that covers larger and smaller logits. A label whose threshold lies below that grid gets no calibration.
[The decision](../decisions/calibration.md#the-sensitive-threshold-follows-the-measured-curve) has the estimators that failed. The vectors' length, norm and privacy cost are unchanged.

**Cost.** At the default noise the sensitivity is about 0.94, so the specificity is lower. Earlier jobs keep their thresholds, at which their test rounds have measured.

**Tests.** `tests/learning/final/test_sensitivity.py`, against exact rates on six distributions.
