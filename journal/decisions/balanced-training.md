# Accuracy under the hospital bound

The built-in head's part was replaced by a [class contrast](class-contrast.md).

## Problem

The default lost 0.016 to 0.09 of AUC against `hospital_level = "off"`. A higher bound would raise the proved hospital epsilon, so the same norm had to carry more signal.

## Trials

A linear prototype with the federation's noise; test AUC, means of 6 to 12 splits. The built-in backbone and ResNet-18 at 96 pixels were used for tuning, and later ResNet-50 and DINOv2 at 224.

| Change, by itself | Built-in | 12 hospitals | ResNet-18 | 12 hospitals |
|---|---|---|---|---|
| None | 0.930 | 0.900 | 0.922 | 0.869 |
| `"off"` | 0.933 | 0.933 | 0.944 | 0.945 |
| No noise | 0.933 | 0.933 | 0.935 | 0.940 |
| **Balanced classes** | 0.932 | 0.909 | 0.922 | 0.907 |
| **2.5 times the step** | 0.925 | 0.887 | 0.938 | 0.873 |
| Clip norm 0.1 | 0.932 | 0.898 | 0.901 | 0.857 |
| Local centering | 0.925 | 0.886 | 0.931 | 0.885 |
| Exact standardization | 0.927 | 0.891 | 0.907 | 0.775 |
| Exact whitening of 20 directions | 0.895 | 0.774 | 0.927 | 0.844 |
| Budget in proportion to the rate | 0.930 | 0.904 | 0.923 | 0.879 |
| Mean of the last half of the versions | 0.930 | 0.896 | 0.919 | 0.859 |

- **Balancing** frees the norm that a hospital's prevalence took. It replaces local centering in the built-in head, at the same sensitivity; both together lose 0.01. Sixteen pseudo-patients per class
  let a hospital with one class contribute: with 2, very unequal sites lost 0.012. An earlier trial without the norm bound, at a cap of 16, gave 0.024 less to 0.004 more on six cohorts.
- **The step** is three times longer with 40 hospitals, and falls with the noise: with the square root of the participants and of the budget, and with local noise. A clip norm of 0.2 gains 0.006 on the built-in backbone
  at that step. Without the budget's factor, epsilon 2 gave 0.866, as before, and with it 0.900.
- **Standardization** was the expected gain, and is not one. A second centering round would add 0.007 on the built-in backbone and lose 0.004 on ResNet-50. Commit `e6f0be5` measures the spreads within the one round:
  0.928 against 0.929 without, 0.930 against 0.934 on ResNet-50, and centering's leak rose from 0.52 to 0.66. It gained 0.012 only on synthetic features of very unequal variance.
- **Not built:** a budget that falls with the rate gains 0.004 to 0.013 with 12 hospitals, but a round's cost would depend on its position, which coordinators can forge. A center with ten times the bound gains 0.007 on
  ResNet-50, whose center's error is as large as its spread, and would leak the case mix.

## Result

`python -m benchmarks.accuracy`, 60 rounds, 12 to 16 splits, standard errors 0.001 to 0.014. No constant was chosen on the cohorts below the first four rows, but all share the X-rays.

| Cohort | `857656b` | Now | `"off"` | Loss halved |
|---|---|---|---|---|
| Built-in | 0.930 | 0.932 | 0.932 | yes |
| Built-in, 12 hospitals | 0.911 | 0.915 | 0.931 | no |
| ResNet-18 | 0.920 | 0.937 | 0.943 | yes |
| ResNet-50 | 0.917 | 0.933 | 0.933 | yes |
| DINOv2 at 112 pixels | 0.947 | 0.955 | 0.963 | just |
| The same, 2% prevalence | 0.877 | 0.915 | 0.929 | yes |
| The same, 12 hospitals | 0.914 | 0.935 | 0.964 | no |
| The same, concentration 0.03 | 0.888 | 0.875 | 0.964 | no |
| Built-in, 2% prevalence | 0.871 | 0.874 | 0.932 | no |
| ResNet-18 at 160 | 0.933 | 0.945 | 0.949 | yes |
| ViT-B at 96 | 0.862 | 0.895 | 0.922 | yes |
| The same, 12 hospitals | 0.817 | 0.840 | 0.922 | no |
| EfficientNet-B0 | 0.918 | 0.932 | 0.945 | just |
| The same, 12 hospitals | 0.887 | 0.898 | 0.946 | no |

Without noise, 12 hospitals lose almost nothing, so their loss is the noise that hides one of them. At concentration 0.03 about three hospitals hold a class, and the same applies. Without shared noise the bound is higher, and balanced sums do not reach it: at 4 bits DINOv2
fell from 0.941 to 0.933, so one label stays unbalanced there.

`prevalence_correlation` on ten crops of each X-ray after 600 rounds was 0.31 in three splits, and 0.05 ± 0.04 in sixteen with a narrower head. One split has a standard error of 0.16.

## 14 labels

A label's bound fell from 1.36 to 1.18, since forged models had reached a correlation of 0.51 and an observer with the true updates' ten leading directions a high cosine. On the 96,000 synthetic images after 600 rounds (2 or 3 splits):

| Version | Test AUC | Cosine above its control | `prevalence_correlation` |
|---|---|---|---|
| `857656b` | 0.653 | 0.31 | 0.26 |
| Balanced, bound 1.36 | 0.650 | 0.26 | 0.09 |
| **Balanced, bound 1.18** | 0.647 | 0.22 | 0.11 |
| Balanced, bound 0.99 | 0.644 | 0.17 | 0.09 |

A cosine of 0.1 would need half of the bound, which gave 0.636. Ten true directions hold a quarter of the energy of 40 unrelated updates, so much of this estimate is what its observer was told. Estimates from the sums alone stayed
within 0.03 in 60 rounds. Exact whitening would gain 0.005, and no noise 0.02. On a cohort with 14 strong labels the AUC fell from 0.859 to 0.855. Steps 1.4 times longer gave 0.858 there
and 0.644 here, and were not kept. The accuracy of 14 labels was thus not won back.

Modules keep local centering. With a and b the hospital's mean input and error, projected to norms 0.3 and 0.5, they subtract n a b' (1 - 1/L). One patient moves n a by at most sqrt(1.09) and n b by sqrt(1.25),
hence n a b' by 0.5 sqrt(1.09) + 0.3 sqrt(1.25) + 0.15. The result is divided by its sensitivity.
