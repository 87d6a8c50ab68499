# A head that learns under record-level noise

## Problem

Epsilon 8 over 600 rounds needs a noise multiplier of 14.8. Ten honest hospitals must supply it, so a sum of 35 carries 27.7
clip norms of noise in every coordinate. If a whole update is clipped, the signal is at most 35 clip norms in total, against
twice that noise per coordinate. If each record's gradient is clipped, the signal is up to 4,000.

## Decisions

- **Per-record clipping, one full-batch step per round.** Local steps would mix records, and leave only whole-update clipping.
  A record's gradient for a dense layer is an outer product, so its norm costs two row norms. There is no subsampling:
  the participant list is public, and a sampling rate that depends on the record count breaks the sensitivity bound.
- **Private centering.** The backbones' unit features share a mean of norm 0.78, which would take most of each clipped gradient.
  The first 1.5% of the rounds estimate it, with the record count. No later round carries a count.
- **A fixed output layer.** A trained one has a gradient that grows with the hidden weights and competes for the clip norm. This was
  reasoned, not measured.
- **A smooth hospital weight.** Scaling by min(1, B/n) has sensitivity 2, because a new record also reweights the others. The
  weight 1 - n/4B has sensitivity 1, and costs a hospital of 342 records 9%. A test checks the worst case for all three kinds of round.
- **A rate that falls to zero, with a constant sum.** Under a fixed budget the best sum of rates hardly depends on the rounds.

## Numbers

Settings were chosen on the validation split (476 records). Test figures were printed beside them, and are given for the record.
Cells are validation AUC / loss; the first two tables come from a central prototype with the federation's noise, 300 rounds.

| Linear head, clip 0.5, rate x rounds | 900 | 3,000 | 9,000 | 30,000 |
|---|---|---|---|---|
| built-in backbone, noise | 0.986 / 0.143 | 0.989 / 0.119 | 0.989 / 0.122 | 0.984 / 0.202 |
| built-in backbone, no noise | 0.987 / 0.141 | 0.990 / 0.112 | 0.992 / 0.099 | 0.994 / 0.098 |

Over 16 noise seeds, 4,500 and 10,500 tie (loss 0.109). The default was 6,000 at first (cluster test AUC 0.925), then 4,500 (0.933), which
keeps less noise in the model. A clip norm of 0.1 has the same AUC as 0.5 and a worse loss (0.134 against 0.119); so has 1.0 (0.134 against 0.115).

| 260 ReLU units, initial deviation | 0.05 | 0.3 | 1 | 3 |
|---|---|---|---|---|
| built-in backbone | 0.990 / 0.115 | 0.990 / 0.116 | 0.990 / 0.120 | 0.984 / 0.161 |

A large initialization was expected to help, by keeping the noise from switching units. It hurts. Negative slopes of 0, 0.5, 0.8
and 1 differ by less than the noise; 0.5 leaves no unit dead. On this task the hidden layer gains nothing measurable: 577
parameters reach 0.990 / 0.115, and 150,000 reach 0.990 / 0.117. It costs nothing either, because noise outside the few
directions that change the logits is harmless.

| ResNet-18 features, 16 noise seeds | Validation | Test AUC |
|---|---|---|
| last stage, 96 px | 0.985 / 0.147 | 0.944 +- 0.003 |
| with a square root | 0.984 / 0.154 | 0.948 |
| with per-feature standardization (not private) | 0.986 / 0.142 | 0.945 |
| with the top directions whitened (not private) | 0.986 / 0.138 | 0.944 |
| last stage, 128 px | 0.986 / 0.143 | 0.936 |
| **last three stages, pooled** | **0.991 / 0.113** | 0.955 |

Pooling three stages beats every transformation and spends no budget, so the timm backbone does that. The importer's contrast stretch, which
this prototype lacked, leaves the validation AUC at 0.989 and gives a test AUC of 0.949 +- 0.002 over 12 splits (lowest: 0.946). Private whitening was dropped
on paper: with 5% of the budget the noise hides all but ten eigenvalues, and an eigendecomposition is not bit-reproducible across machines.

| Optimizer, 300 rounds, real contributors, rate x rounds = 6,000 | Noise | No noise |
|---|---|---|
| FedAvg | 0.992 / 0.106 | 0.992 / 0.106 |
| momentum | 0.989 / 0.117 | 0.991 / 0.107 |
| Adam | 0.990 / 0.114 | 0.993 / 0.100 |

These are single runs, and the noise moves the loss by 0.005, so they do not rank the three. Momentum is the default because it
tolerates the large rates of short jobs. Adam has an offset of 0.005: without noise its second moment is tiny, and one
default rate could not serve both cases.

With 14 synthetic labels and 100 rounds, the one-label rate of 45 gave a mean validation AUC of 0.852 (0.870 without noise), and a rate of 100
gave 0.863. Labels share the clip norm, so the default rate grows with the fourth root of their number. Clip norms of 1 and 2 gave 0.867 and 0.837.

Plug-ins get whole-update clipping. With a clip norm of 0.5, the PyTorch example reached a test AUC of 0.75; the noise that its parameters
collect grows with clip norm times rounds, and a default of 1 / rounds gives 0.89. Splitting a hospital's records into
groups that train separately would multiply the signal, but is sound only for a trainer without state, which cannot be checked.
