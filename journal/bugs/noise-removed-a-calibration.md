# Noise alone removed a label's calibration

**Found by** a check of [the calibration grid](sensitive-threshold-flagged-everything.md), by a model that did not write it, before the release.

**How it showed.** In ten simulated private jobs with 14 labels and 12 hospitals, 9 of 140 labels had no calibration and no thresholds. 0.5.0 calibrated all.

**Cause.** A label is uncalibrated if its sensitive threshold lies below the grid. That test included the margin for the noise, which alone can exceed the share of 0.1.

**Fix.** The fitted share below the grid must exceed 0.1 too, or the measured one by three deviations. Otherwise the threshold is the grid's lowest point, and the likelihood ratio and the balanced threshold stay.

**What remained.** In those jobs 50 of the sensitive thresholds had a specificity below 0.02; 0.5.0 had 2. With the fix, the uncalibrated labels join them: 71 of 140 in ten further jobs, and 37 of 84 with the same data at 40 hospitals.
[A limit on the margin](noise-margin-flagged-every-image.md) fixed that.

**Test.** `test_noise_alone_removes_no_calibration`.
