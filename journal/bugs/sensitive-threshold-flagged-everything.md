# The sensitive threshold flagged nearly every image, or missed tied positives

**Found by** a check of the measured threshold, by a model that did not write it, before the release.

**How it showed.** In a simulated job without privacy, logits near -12 got a specificity of 0.04, where 0.5.0 had 0.58. With 23% of the positives at a logit of 0, as after a ReLU, the sensitivity was 0.77.
The report of such scores could also end in a `LinAlgError`.

**Cause.** The threshold keeps a margin for the unknown spread within a step of the grid, and the wide grid's step there was 3.7. Ties at 0 lay at the very bottom of a step, below any interpolated threshold.
The AUPRC's fit inverted J'J, which is singular in floating point for a curve that jumps.

**Fix.** [A grid](../decisions/calibration.md#the-sensitive-threshold-follows-the-measured-curve) with short steps up to 14, whose middle point is just above 0. The specificity is now 0.38, so the margin still costs much there.
The tied scores have no useful threshold of that sensitivity, and get one that flags all. A QR decomposition gives the same Cholesky factor without J'J.

The same check found that [the AUPRC missed its interval](auprc-missed-its-interval.md) with those ties.

**Tests.** Those on shifted logits, ties and the covariance root in `tests/learning/final/test_sensitivity.py`.
