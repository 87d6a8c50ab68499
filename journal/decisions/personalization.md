# Adapting a model to one site

## Problem

A hospital of 20,000 patients trains a better model alone than the private job gives it. Joining must cost it nothing: the adapted model
should be within 0.005 of the better of the federated and the local one for 36 of 40 hospitals, at every size.

## Options

| Option | Verdict |
|---|---|
| Choose or blend the two models by validation AUC | Not built. A site of 150 patients has 18 validation patients, and no positive for most labels |
| Fine-tune by gradient steps | Not built. It needs a rate and a stopping rule, with the same validation split |
| **Bayesian linear regression with the federated weights as its prior mean** | Chosen. It has a closed form, and the marginal likelihood on the training rows replaces the validation split |

The labels share their hyperparameters, up to a lognormal spread, so a label with two positives borrows the others' evidence. The local model
is the same fit without the prior mean. Its median AUC, 0.66 to 0.68 at 2,500 patients, is that of the tuned ridge baseline, so it is no weak opponent.
The grids and priors were set once, and not tuned.

## Results

`python -m benchmarks.personalization --labels L --patients N --seed 9102`, with 10,000 fresh patients per hospital. Medians of 40 hospitals.

| Labels, patients | Federated | Local | Adapted | Hospitals within 0.005 | Lowest gain |
|---|---|---|---|---|---|
| 14; 150 | 0.624 | 0.560 | 0.625 | 40 | -0.001 |
| 14; 2,500 | 0.721 | 0.675 | 0.729 | 40 | 0.001 |
| 14; 20,000 | 0.746 | 0.756 | 0.771 | 39 | -0.006 |
| 1; 150 | 0.679 | 0.567 | 0.681 | 39 | -0.044 |
| 1; 2,500 | 0.743 | 0.680 | 0.749 | 40 | -0.004 |
| 1; 20,000 | 0.759 | 0.774 | 0.781 | 40 | -0.004 |

## What failed

- The first version took a label's whole variance as noise. That holds at an AUC of 0.75, and gave 39 or 40 hospitals on three other seeds. On the real
  X-rays, with an AUC of 0.98, it overstates the noise, and the model hardly moved. Subtracting what the federated logit explains raised the count on
  the other hospitals' validation images from 37 to 39, in one run each. On that set's own test split, which differs from its training images, both versions have
  35 or 36, and the worst hospital loses 0.024. The worst synthetic hospital lost 0.016 before and 0.044 after the change, on different seeds.
- The first version refused a site without any positive case, which happens among 40 sites of 150 patients. It now keeps the federated weights.

Only the built-in head can be adapted.
