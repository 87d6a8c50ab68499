# The step under the hospital bound

The built-in head's training values and step have since been [replaced](whitened-head.md).

## Problem

Against `hospital_level = "off"`, the default lost 0.016 to 0.09 of AUC with 12 hospitals, a rare label or one-class sites. The protection had to stay, so only the leader's use
of the sums could change. The [class contrast](class-contrast.md), which hides the case mix from forged models, came at the same time and cost up to 0.065 more.

## Where the loss comes from

A linear prototype with the federation's noise, on nine cohorts: the built-in backbone and DINOv2, each with 40 hospitals, 12, concentration 0.03 and 2% prevalence, and ResNet-18 with 12.
Cells are mean test AUCs over 24 jobs per cohort, before the class contrast.

| Variant | AUC | Variant | AUC |
|---|---|---|---|
| `"off"` | 0.945 | An exact center | 0.920 |
| Default | 0.914 | The exact 20 leading directions only | 0.924 |
| Default without noise | 0.940 | Exact whitening of 10 directions | 0.908 |

So the loss is noise. Later sums correct the noise in the few directions of high variance, and hundreds of others keep that of every round. Halving the loss needs 0.929,
which not even an exact center or exact directions give.

## Trials

Each row is the change of that mean by itself. Rows from "Constant rate" on use the class contrast.

| Change | Gain | Verdict |
|---|---|---|
| Mean of the last half of the versions | -0.004 | |
| Quadratic decay of the rate | -0.007 | It pointed the other way. |
| Squared loss | -0.057 | |
| Local centering | -0.042 | It silences one-class sites. |
| Twice the class factors | 0.003 | The class contrast uses the sensitivity more fully. |
| **Constant rate, falling in the last quarter / tenth** | 0.005 / 0.006 | Kept. Equal rates collect 3/4 of the noise variance of a linear decay with the same sum. |
| **0.55 times the class contrast's first step** | 0.005 | Kept, with the gain below. |
| Momentum over 1 or 3 rounds; weight decay | 0 to 0.001 | |
| Four times the centering budget at half the norm | 0.001 | 0.015 with one-class sites on DINOv2, but small hospitals would reveal more. |
| Removing the center's direction | 0 | |
| **No bias in the one-class term** | 0.002 | Kept: 0.010 to 0.021 with one-class sites, -0.006 at 2%. |
| 2.5 times the one-class term's norm | 0.006 | 0.021 to 0.028 with one-class sites. That term is what reveals a case mix. |

**Shrinking the directions of low variance** at the leader is the only large gain, and needs the features' covariance.

| Source of the covariance | Gain on the built-in backbone, one label | 14 labels |
|---|---|---|
| The train split, exactly | 0.018 | -0.005 to -0.016 |
| 476 or 624 other X-rays of the same study | 0.014, and 0.019 on pretrained features | |
| Images of 1/f noise | 0.008, but 0.002 in validation | -0.013 |
| The package's synthetic chests | -0.006 to -0.044 | |

Public X-rays could so halve the losses with one label. That was not built: the only real images at hand come from the evaluated study, so transfer to another is untested, and the 14 labels lose.
A private estimate fails by calculation: with a tenth of the budget and no hospital bound, 4,756 patients give 15 directions, and 60 are needed.

**Sparsity.** Weighting each grid cell of the built-in backbone by its energy in the model gains 0.006 to 0.009 on the 14 synthetic labels, each of which has its own zone.
It loses up to 0.02 on the X-rays, so it would fit the test and not the user.

## A gain on the step

One step does not fit all. At 0.55 and 1 times the first step, ViT-B gave 0.892 and 0.906, and 2% prevalence 0.899 and 0.873, with 40 hospitals each. So the model keeps the sum of its training
rounds, per input and label, and that sum's known noise variance. The excess of its squared norm is about 380 variances with 40 ordinary hospitals, 110 to 190 at 2% and 50 to 90 with 12 hospitals or one-class sites.
The step grows with it from 200 to 400, to twice its length. A wrong guess was that the same rule should shorten the steps of weak cohorts further: that gained 0.004 with one-class sites and lost 0.006 with 12 hospitals on ViT-B.

With 14 labels the full gain cost 0.0013 on a cohort with correlated findings, so its limit falls with the fourth root of the label count.

## Results

`python -m benchmarks.accuracy`, 60 rounds, 12 to 35 splits. Standard errors are 0.001 to 0.005, and 0.01 to 0.02 at concentration 0.03. "Before" is [without](balanced-training.md) the class contrast and these changes.
Only ResNet-18 at 160 pixels had no part in the tuning, and it shares the X-rays.

| Cohort | `857656b` | Before | Constant rate | With the gain | `"off"` | Loss halved |
|---|---|---|---|---|---|---|
| Built-in | 0.930 | 0.932 | 0.933 | 0.929 | 0.932 | no; within noise of both |
| The same, 12 hospitals | 0.911 | 0.915 | 0.919 | 0.917 | 0.931 | no |
| The same, 2% prevalence | 0.871 | 0.874 | 0.901 | 0.909 | 0.932 | yes |
| The same, concentration 0.03 | | 0.879 | 0.837 | 0.870 | 0.932 | no |
| DINOv2 | 0.947 | 0.955 | 0.953 | 0.955 | 0.963 | just |
| The same, 12 hospitals | 0.914 | 0.935 | 0.939 | 0.932 | 0.964 | no |
| The same, 2% prevalence | 0.877 | 0.915 | 0.914 | 0.920 | 0.929 | yes |
| The same, concentration 0.03 | 0.888 | 0.875 | 0.845 | 0.854 | 0.964 | no, and worse |
| ViT-B | 0.862 | 0.895 | 0.880 | 0.886 | 0.922 | no longer |
| The same, 12 hospitals | 0.817 | 0.840 | 0.847 | 0.837 | 0.922 | no |
| EfficientNet-B0 | 0.918 | 0.932 | 0.923 | 0.928 | 0.945 | no longer |
| ResNet-18 at 160 pixels | 0.933 | 0.945 | | 0.942 | 0.949 | yes |
| 96,000 synthetic images, 14 labels (3 splits) | 0.653 | 0.647 | 0.654 | 0.655 | | no |

The built-in backbone's test split prefers short steps, and its validation split does not. The gain is 1 in most jobs with 12 hospitals or one-class sites, so those differences between the two columns are mostly chance.
The changes pay for the class contrast, except with one-class sites and two backbones, and halve no loss but that of the rare label. On running processes `padsum demo` gave 0.933, and 0.926 after 300 rounds with 15,000 parameters.

## Faster rounds with shorter lists

Four jobs under `field_network`'s conditions had reached [0.932 against 0.935](quorum-scheduler.md) on `857656b`. The suspected cause was the margin of `min_participants` below the list. In two real jobs it averaged 3.9,
not the 8 or 9 that a list weight of 0.77 would need. Simulated jobs of 150 rounds, whose absent hospitals are drawn anew in each round:

| Code | Listed, margin, unfinished rounds | Jobs | Built-in: test | Validation | DINOv2: test |
|---|---|---|---|---|---|
| `857656b` | 34, 4, 0 | 30 | 0.9287 ± 0.0011 | 0.9833 | 0.9483 ± 0.0008 |
| Before | 34, 4, 0 | 30 | 0.9254 ± 0.0017 | 0.9835 | |
| Before | 32, 4, 1 | 30 | 0.9280 ± 0.0012 | 0.9830 | 0.9503 ± 0.0009 |
| Before | 32, 8, 1 | 30 | 0.9231 ± 0.0017 | 0.9816 | |
| Now | 32, 4, 1 | 72 | 0.9284 ± 0.0009 | 0.9817 | |

So at the real margin the test AUC has not fallen, within ±0.0014; a margin of 8 would cost 0.005. The validation AUC is 0.0016 lower than on `857656b`. One job varies by 0.007, which explains the four pairs.
Two jobs on running processes, with a tenth of the parameters and of the key rate, on seven busy cores, took 270 and 309 s and gave 0.919 and 0.924. Simulated jobs of 60 rounds on the same two
splits average 0.929 and 0.933, which is 1.9 standard errors higher. So real jobs do not confirm the simulation, and more of them should be run; it lacks lasting outages and the 8 to 10 lost rounds.
