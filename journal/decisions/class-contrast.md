# Hiding a case mix from forged models

The built-in head's training values and step have since been [replaced](whitened-head.md).

## Problem

The [independent check](privacy-check-0.3.md) found correlations of 0.53 to 0.71 with a hospital's surplus of positive cases under lying coordinators, where 0.5 is
the limit, and 0.32 to 0.36 after a long outage, where it is 0.3. Halving the hospital bound B was not enough. There were three causes.

1. **The classes were only nearly balanced.** With 16 pseudo-patients, P positives and N negatives had the weights P (N + 16) and N (P + 16). Under a constant model the sum
   is their weighted difference, whose sign changes at a prevalence that the model's logit chooses. The projection then gives +B or -B: the most that a norm of B can say.
2. **The logistic gradient (y - p) x has a part that reads no label.** Even with exact balance, a model that detects label k in the units of label l sums the hospital's
   cases of k there, with an offset of its choice.
3. **Statistic rounds carry the weight w,** which follows the count of a rare class. The difference of two sums shows it: 0.48 from the test alone, and 0.43 from validation.

## Training: a contrast of one vector

An image's vector is the gradient of the label's probability, p (1 - p) times the logit's gradient, clipped per label. It reads no label. A hospital sends a weight times
the positives' mean vector less the negatives'. That is the gradient of the sigmoid loss, the one whose two classes' losses add up to a constant.

If a class's images look alike everywhere and labels are independent, then under any model the expected values are the weight times one vector that all hospitals share.
They run from 0 to B, not from -B to B, and a constant model gives exactly 0. The weight is f(h), with 1 / h = a / P + b / N and the limit W = 16, so hospitals with more than about 100
of each class look alike.

Test AUCs from a linear prototype with the federation's noise, 3 to 9 splits; differences below 0.003 are noise. Steps are multiples of the old one.

| Upload | X-rays | Most with one class | ResNet-18 | 3% | 14 labels | 96,000 images |
|---|---|---|---|---|---|---|
| Before | 0.932 | 0.891 | 0.938 | 0.859 | 0.854 | 0.654 |
| Logistic, exact balance, no limit | 0.932 | 0.716 | 0.932 | 0.852 | 0.835 | |
| The same, limit 8 | 0.928 | 0.713 | 0.921 | 0.841 | 0.816 | |
| Limit 16, with a one-class term | 0.931 | 0.875 | 0.932 | 0.853 | 0.830 | |
| Limit 16, one clip for all labels, step 1.7 | 0.925 | | 0.930 | 0.855 | 0.852 | 0.631 |
| Sigmoid loss, step 2 | 0.926 | | 0.931 | 0.850 | 0.832 | 0.647 |
| The same at twice the weight | 0.928 | | 0.937 | 0.852 | 0.844 | 0.651 |
| Masses and a, b as below, clip 0.1, step 1.5 | 0.932 | | 0.935 | 0.848 | 0.835 | 0.643 |
| The same, step 4 | 0.921 | | 0.932 | 0.852 | 0.849 | 0.655 |
| Negative tails in place of p (1 - p) | 0.903 | | 0.922 | 0.855 | 0.854 | 0.654 |

- The sigmoid loss was expected to lose most on weak labels, and beat the exactly balanced logistic loss there, whose norm goes to the mean of the features. It whitens only
  through its narrow window, so it needs longer steps with 14 labels. Negative tails whiten fully, and took 12 hospitals with X-rays from 0.90 to 0.82.
- **The weight limits accuracy,** since a hospital with 20 positives stays below B. The gain g below and the piecewise f, in place of a harmonic limit of 32, together took 14 labels from
  0.844 to 0.852. A limit of 32 adds 0.001 of AUC and 0.02 of correlation.
- **One-class term.** Hospitals with one class would send nothing. With one label they send their signed mean vector at a norm of 0.36, fading out at PN / (P + N) = 4. That costs 0.03 to 0.05 of
  correlation with rare labels. A norm of 0.54 took the worst cohort from 0.46 to 0.49. With several labels that mean shows the other labels, so there is no such term.
- **A wrong first guess:** only positives were weighted by 1 / sqrt(their number of positive labels). Another label's cases then weigh less among the positives than among the negatives, and a detector
  measures that. Both classes now get the mass 1 / sqrt(1 + other positive labels).

### Sensitivity

Add an image's mass continuously; a patient's images have the weight 1 together. Per label, let m+, m- and m be the means over the positives, the negatives and all n = P + N. The values are
V = g f(h) (m+ - m-), projected to the norm B. Here a = 2.4, and b = a for one label; for L labels 4 / a² + 4 L / b² = 1.

1. Positive mass with the vector v changes f(h) (m+ - m-) at the rate (f(h) / P) (v - r), where r lies between m+ and m-. As f(h) / P <= 1 / a, that is at most 2 / a. For negatives it is 2 / b.
2. With k = (a h / P) f'(h) h / f(h), r - m is (k - N / n) (m- - m+). Only a norm of B matters, since the projection shrinks the rest. So replacing r by m adds at most
   (B / a) ((b - a) / n + 1 / 2W), and the same over b for negatives.
3. g = 2 / min(2, 1 + M + B ((2b - a) / n + 1 / 2W)), where M bounds |m|. Its logarithm changes at a rate of at most 1 / n, which adds B / n. So the margin in g pays for both terms, and the rates of step 1 hold with g.
4. An image's positive masses have squares that add up to at most 1, and its negative ones are at most 1 each. The squared rate over all labels is thus at most 4 / a² + 4 L / b².
5. With one label the one-class term adds 0.075 for the new vector and 0.36 / 4 for the fading, to 2 / 2.4: 0.998. Its norm is added to B in steps 2 and 3.

## Statistic rounds: a secret factor

Each hospital multiplies each label's values by a fresh factor 1 - c u^5, for a uniform u, with c = 0.7 in the test and 1 on the validation split. Results are ratios to the summed weight, so the factors
cancel. In a difference of two sums they do not: 25 others add noise along exactly their own vectors, about four times the Gaussian noise. The mean factors of 0.88 and 0.83 are made up by spending 2/3 of the test split's budget instead of 1/2,
and by a validation limit of 4.5 instead of 4. In training this would not work, since 50 rounds average a fresh factor out, and a fixed one is part of the others' constant sum.

The first version let many sums at a low weight average it out: 0.33 from 200 test repeats. Each repeat is now charged its whole share, and a validation weight x below 0.75 costs 0.75 x, not x². Charging x
itself left later evaluations 0.56 of their weight after 200 failed attempts, instead of 0.74.

With new seeds, 59 of 60 jobs at 20% to 60% prevalence have an AUC interval within 0.08; the median width went from 0.051 to 0.055. Every metric is covered in 93% or more, also at 2% to 20%.

## Results

`python -m benchmarks.weight_schedules`, which now searches detectors of a label or its neighbour (`forged_models.py`), reads evaluations too, and models the secret factors. It follows the [earlier method](privacy-check-0.3.md#case-mix) otherwise.
Cells are the higher of the linear and the kernel estimate over all kinds of round. Controls lie within 0.05. The 1% and 3% cohorts use seeds from 500, which had guided one choice; the others use new seeds from 900.

| Cohort, splits | Down half the job, before | Now | Lying, before | Now | Its training, test, validation |
|---|---|---|---|---|---|
| X-rays, 9 | 0.14 | 0.02 | 0.59 | 0.31 | 0.08, 0, 0.05; centering 0.26 |
| 3%, 9 | 0.32 | 0.19 | 0.53 | 0.31 | 0.21, 0.16, 0.22 |
| 5%, equal sizes, 9 | 0.34 | 0.18 | 0.71 | 0.39 | 0.26, 0.24, 0.22 |
| 1%, equal sizes, 9 | | 0.26 | | 0.46 | 0.37, 0.25, 0.26 |
| 14 labels, 6 | 0.36 | 0.25 | 0.65 | 0.47 | 0.40, 0.17, 0.17 |
| 14 labels with correlation 0.3, 3 | | **0.31** | | 0.49 | 0.43, 0.12, 0.14 |
| The same, equal sizes, 3 | | 0.28 | | 0.49 | 0.40, 0.28, 0.28 |

With five dropouts and no outage, the last three have 0.18 to 0.22. A model that wrote none of the code repeated the 5% cohort with new seeds (0.40), and found no sensitivity above 0.85 in 43,000 trials.
On its own cohorts, the AUC against `857656b` rose by 0.149 at 2% prevalence, 0.049 at 5% and 0.004 at 30%, and fell by 0.0035 with 14 labels. Training takes 1.2 to 1.6 times as long as there, and up to twice for 120 images on a busy machine.

## What remains

**A recognizable scanner.** That check fitted a model to 30 unlabelled images of the target, which put its curves at +w and all others' at -w. One sum with everybody listed then cancels the others' factors, because a row shares one:
0.62 from the test at 2% or 3% prevalence, and 0.54 to 0.67 with calibration and training. Only the target's own factor and the noise help. By calculation, 0.5 overall needs three to four times the noise, and AUC intervals
of about 0.09. Not built: hospitals could send their deviation from public reference curves, projected to a small norm. Honest deviations have a norm near 1.5 at any w, but unequal scanners would then bias the report.

**One chosen label of 14.** The figures above are means over the labels. Coordinators can give the units of all 14 labels a detector of one (`--target-label`). With independent labels that gave 0.24. But if labels
depend on each other within a hospital, the true contrast of one label depends on the other's prevalence: 0.79 for the commonest label under the Dirichlet partition, and 0.67 from training alone with correlated labels. The old
upload gave up to 0.73 in the same search, even with independent labels. The check's fitted head reached 0.58 to 0.60 with dependent labels, and 0.36 without. In a correct job with the target down for half of it, that label had 0.30 (two splits).

| Training alone, others known | Mean, Dirichlet | Chosen label, Dirichlet | Mean, correlated | Chosen, correlated | AUC, Dirichlet / correlated / 96,000 images |
|---|---|---|---|---|---|
| **Chosen** | 0.38 | 0.62, 0.77 | 0.43 | 0.67 | 0.852 / 0.863 / 0.653 |
| Contrasts within each pattern of the other labels | 0.25 | 0.46, 0.05 | 0.42 | 0.54 | 0.842 / 0.826 / 0.647 |

Strata lose the gain g, and what labels say about each other, and still miss 0.5. They were not kept.

**The cosine with known directions** after 600 rounds with 14 labels fell from 0.22 to 0.20 above its control, at an AUC of 0.649 instead of 0.647. A label's bound of 0.9 instead of 1.18 gives 0.14 and 0.646 (one split each).
The later [constant rate](constant-rate.md) took the default to 0.24 and 0.653, so the cosine is not lower than before. It falls in proportion to B, so 0.1 needs about half of the bound, which was not run.
The bound stays, since other cohorts with 14 labels have used 0.0035 of the 0.005 that they may lose. Estimates from the sums alone stay within 0.02. Lowering the bound hardly lowers the correlation any more: 0.47 for 0.48 at 1.05.

**Modules** keep their own loss and local centering, so causes 1 and 2 remain for them. So does cause 1 for one label without shared noise.

**Not built.** Coordinators can make the others train on an ancestor that gives zeros, which halves the observer's noise (0.42 against 0.26). A hospital cannot tell that from being slow, and a cap on the norm of its
summed uploads fails against a model that turns the direction in each round.

## Small cohorts with 14 labels lose much more

A cluster test found this, by failing in half of its runs. It has 11 hospitals that each hold the same 700 train images of 350 patients, and 40 rounds.
Mean test AUC of six simulated jobs on its data:

| 0.2.0 | Before the class contrast | With it |
|---|---|---|
| 0.760 | 0.716 | 0.686 |

Rates from half to seven times the default, clip norms from 0.025 to 0.4, and no evaluation rounds all gave at most 0.691, so the loss is
noise: a hospital this small is far below the cap on a label's weight. The protection stays. **The limit of 0.005 on the loss of AUC does not hold here.**
On running processes the test gave 0.637 to 0.686, against its limit of 0.65. It now has twice the images, where it gives 0.724 to 0.730, and a limit of 0.69.
