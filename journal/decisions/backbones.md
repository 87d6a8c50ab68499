# Backbones

## Problem

The built-in backbone must need no download, give the same features at every site for good, and leave enough signal for a
head that is trained under differential privacy. Noise limits such a head to the leading directions of the features, so the
AUC of a fully fitted head is the wrong measure.

## Built-in backbone

Method: ridge regression on centered features of the pediatric pneumonia set (Kermany et al., 96 pixels), with the penalty
at 0.1 to 100 times the mean eigenvalue. A penalty of 100 stands in for a noisy, early-stopped head. One filter seed.
Cells are validation / test AUC; all variants have about 530 features.

| Filters | Grid, channels | After pooling | Penalty 0.1 | Penalty 100 |
|---|---|---|---|---|
| Two layers | 4 x 4, 33 | nothing | 0.991 / 0.930 | 0.975 / 0.917 |
| Two layers | 4 x 4, 33 | logarithm | 0.992 / 0.926 | 0.978 / 0.938 |
| Two layers | 6 x 6, 15 | nothing | 0.993 / 0.939 | 0.968 / 0.933 |
| **Two layers** | **6 x 6, 15** | **logarithm** | 0.994 / 0.941 | 0.979 / 0.946 |
| Two layers | 6 x 6, 15 | instance normalization | 0.993 / 0.936 | 0.969 / 0.926 |
| Two layers | 6 x 6, 15 | logarithm, 80% of the channel mean removed | 0.994 / 0.944 | 0.970 / 0.917 |
| One layer at three scales, absolute value | 6 x 6, 15 | logarithm | 0.995 / 0.947 | 0.982 / 0.913 |
| One layer at three scales, ReLU | 6 x 6, 15 | logarithm | 0.993 / 0.940 | 0.976 / 0.950 |

- The logarithm alone gains 0.003 to 0.011 of validation AUC and 0.013 to 0.021 of test AUC at the high penalty.
- A finer grid with fewer channels gains about 0.01 of test AUC and nothing in validation.
- Wrong guess: instance normalization, which raises the share of variance outside of the common mean from 0.35 to 0.44,
  should help a noisy head. It did not.

The shipped backbone is the bold row with 16 channels (576 features), and so has other filters. It gives 0.993 / 0.929 and
0.980 / 0.940. Two cautions follow. Another draw of filters moved the test AUC by 0.01, as much as most differences in the
table; no seed was searched. And the choice among 24 variants looked at the test AUC as well as the validation AUC, so test
figures on this set are slightly optimistic.

Filters come from `RandomState`, the only NumPy generator with a frozen stream. A test pins six output values to the identity.

## timm

The first version used the pooled last stage. With default privacy, over 16 noise seeds, concatenating the pooled last three
stages of ResNet-18 (896 features, not 512) raised validation AUC from 0.984 to 0.991 and test AUC from 0.942 to 0.956, and
lowered validation loss from 0.147 to 0.113. The earlier stages cost nothing extra. A real cluster of 40 hospitals reached
0.950 in 300 rounds (one run).

The identity spells out the weight tag, because `resnet18` alone has meant different weights in different timm releases.

Rejected: ResNet-18 in NumPy, which would avoid PyTorch for this one model but be a second implementation. An ONNX export
gives the same saving for any model. timm imports torchvision, which fails beside a PyTorch from another build
("operator torchvision::nms does not exist"), so its tests run in an environment with a matching pair.

## ONNX

The first version hashed the file and refused external weight files, since the hash would not cover them. But
`torch.onnx.export` writes such files by default. Now the model is loaded with its weights inlined, and that is hashed.
Such an export of ResNet-18 matched timm's pooled features within 3.3e-5 on the 624 test images, with 285 MiB per worker
against 890 MiB.

## A processor is measured, not read

`image_mean` and `image_std` are not all that an image processor applies ([the bug](../bugs/hugging-face-pixel-values.md)). Options:

| Option | Result |
|---|---|
| Read more keys, such as `include_top` and `rescale_offset` | Each class has its own keys and defaults, so the next family is wrong again |
| Run the processor on every image | Slower, quantizes 16-bit pixels to 8, and cannot be part of an ONNX graph |
| **Run it once on two random images, and fit a line per channel** | Covers every linear processor. The fit is checked on all pixels, and any other processor is refused |

Equal identities must mean equal functions. Where the line agrees with the two stated values, those are used, so features and identities are bit for bit those of 0.5.0. Otherwise the identity gets `+processor`,
and a model with the old identity still gets the old values. Some classes need torchvision; such a configuration is read directly if it has only common keys, as 0.5.0 did.
