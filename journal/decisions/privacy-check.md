# Check of the privacy accounting

A model that did not write the code read the accounting against docs/privacy.md, and tried estimates of its own.

## Findings

1. **Lying coordinators can isolate one hospital's sum** (commit a80e38a). A hospital lowers its own weight in a repeated
   round, but still counts towards `min_participants`. After 20 repeats of the test round without the target, the other nine
   send only noise. Patient-level privacy holds; the measured claim about prevalences does not. By reading, the weights for
   attempts, for a spent budget and for staleness allow the same.
2. **A refused job could exhaust a site's lifetime budget.** The next job's signed costs charged it in full, even without a
   restart. Fixed: the model bounds each hospital's cost by its saved rounds plus all abandoned ones, and the operator signs that.
   A note of the refusal in the ledger was rejected, since an old ledger could hold it after the site has accepted the job.
   A site that enrols under a new ID must now keep its ledger.
3. **A crash or timeout of a plug-in's process zeroes the hospital's sum.** With 1,000 patients, one label and a `predict`
   that fails as a whole, that moves it by 9.8 in an evaluation, 12.6 in calibration and 31.4 in the test, where 1 is accounted.
   A module's training round moves by up to B. It matters only if one record causes the failure. Exceptions and NaNs cost only
   their row. Not fixed: the threat model now states the assumption.
4. **An operator's lower epsilon does not bind lying coordinators**, who can withhold the revision or replay an earlier one
   (by reading). The site's own limits still apply. Remembering the highest revision would not stop the withholding.

## Estimates

`benchmarks/prevalence_estimates.py` at a80e38a: default settings, 40 hospitals, five dropouts, a late join, 60 rounds.
The first two estimates regress the training sums on the lists, and unlike `padsum leakage` are told no direction.
Each cell is the correlation with the surplus of positive cases, and its standard error. The target is at most 0.3.

| Data | Splits | Bias input | Final model's direction | Isolated test round |
|---|---|---|---|---|
| Real X-rays | 10 | 0.12 ± 0.04 | 0.04 ± 0.04 | 0.85 ± 0.01 |
| The same, 600 rounds | 8 | 0.09 ± 0.04 | -0.03 ± 0.05 | 0.87 ± 0.02 |
| 10 crops of each | 10 | 0.15 ± 0.04 | 0.07 ± 0.07 | 0.86 ± 0.02 |
| 50 crops of each | 4 | 0.06 ± 0.03 | -0.09 ± 0.06 | 0.89 ± 0.02 |
| Synthetic, 14 labels | 4 | 0.08 ± 0.01 | 0.01 ± 0.01 | 0.69 ± 0.02 |

A variant of the script scored the same regression against each hospital's mean update, averaged over the head's units.
The median cosine exceeds its control by 0.01 on the X-rays (600 rounds, 8 splits), 0.01 with 10 crops (6 splits) and 0.02 with
14 labels (3 splits). The target is at most 0.1. An observer who is told the true updates' ten leading directions reaches
0.06, 0.04 and **0.23**. Whether public data could supply those directions was not tried.

`padsum leakage` reads only training sums. Its control is fair: the same best variant, scored against another hospital.

## What held

- By reading: sensitivity 1 in centering, training with local centering, histograms with the vote, the clip symbols,
  coordinate blocks and modules; the whole noise per hospital at 4 bits; the holders' check of the plan's minimum.
  A forged budget, step or noise deviation is refused or gives more noise.
- Steps 1 to 6 of the rounding proof were derived again. With more than h honest participants, apply it to h of them
  that include the patient's hospital. The sampler's tail ends at 9.5 deviations, which the proof ignores.
- The real sampler's sums of 2, 10 and 28 hospitals pass a chi-square test against the exact distribution, whatever the
  fractional parts (400,000 sums each). No sample can confirm a bound of 2^-60; the existing numerical tests of it pass.

Not checked: 600 rounds on the larger data sets, differences between two jobs, and an upgraded job on a running cluster.

## A job that stops at 42%

`real_training` stops near round 252 of 600, at epsilon 4.84. Simulated test AUC at that round:

| Split | Runs | Latest parameters | Running average of the parameters | Whole job of 252 rounds at epsilon 4.84 |
|---|---|---|---|---|
| Seeds 0 to 5 | 6 | 0.929 | 0.927 | 0.925 |
| The scenario's | 12 | 0.925 (deviation 0.006) | 0.925 | |
| The same, three pending rounds | 12 | 0.924 (deviation 0.013) | 0.923 | |

The guess that the unfinished learning rate schedule costs accuracy was wrong: neither averaging nor a finished schedule gains
anything. The target of 0.92 is within one deviation of the mean, and overlap appears to widen the spread. Nothing was changed.

## The demo's test

It uses default privacy again, with its bound of 0.8 and 20 hospitals instead of 12. In 50 simulated runs the AUC was
0.905 with a deviation of 0.018, and at least 0.861.
