# Hugging Face backbones, and GPUs for imports and modules

## Problem

`facebook/dinov2-small` could be used only through precomputed embeddings, which gives up DICOM and prediction on images. Nothing selected a GPU.

## The backbone

| Question | Chosen | Rejected |
|---|---|---|
| Identity | The repository's commit, so an old model still finds its weights. A directory has a digest | The name alone, whose weights can change. A digest for repositories too, which cannot be downloaded again |
| Features | The first token and the mean of the others | `pooler_output`: a ViT classifier's checkpoint has no pooler, so every worker would draw its own. Other missing weights, and random models such as MAE, are refused |
| Normalization | Read from `preprocessor_config.json` | The library's image processor, whose resizing and cropping are not padsum's and not part of an export |

With the real DINOv2-small at 112 pixels and 700 pneumonia X-rays, three workers imported in 35 s on a loaded machine. One simulated job of 30 rounds without privacy had a test AUC of 0.955 (0.90 to 0.98),
and its ONNX file of 90 MB passed the export's check.

## Modules on a GPU

A module is loaded and checked on the CPU as before, so its tensors, scales and fingerprint do not depend on the device. A copy is then traced on the GPU, since a graph from the CPU names CPU kernels and devices.
Clipping and summing stay on the GPU; the cache of frozen layers stays in host memory, so GPU memory does not grow with the records.

[A patient's vector must depend on that patient alone](patient-independence.md). A GPU adds three ways to break that:

| Risk | Answer |
|---|---|
| Atomic additions and timed choices of kernels | Deterministic algorithms, and no benchmarking. An operator without one raises while loading |
| A kernel that mixes rows, even in the last bit or through NaN | While loading, half of the rows of a random batch are scaled or made NaN, and the other half must keep every bit |
| A failed assertion in a kernel fails all later calls, so one record would zero the hospital's sum | The graph is searched for operators that assert on a value or index which depends on an argument |

Repeating a failed call on the CPU was rejected: one record would then change the rounding of all others, which a forged model can amplify. So the device is decided while loading, without records.
The list of asserting operators is by name, and can miss one. It also holds harmless uses, such as the gradient of `max(dim)`; those modules only lose the GPU.

## Check on a GPU

`tests/learning/pytorch/test_devices.py`, `tests/datasets/backbones/test_hugging_face.py` and `benchmarks/gpu_modules.py` are the check. Without a GPU, the first runs on a second copy on the CPU.

They first ran on a GPU for 0.6.0: one NVIDIA H200 with PyTorch 2.11 and Python 3.12. Nothing needed a fix. Of that file and `tests/datasets/backbones`, 57 tests passed, and one skipped without the real X-rays.
The two tests of `timm:` failed, because that machine could not download their weights.

| Three alternating runs | Images per second, one CPU core | GPU | Largest difference |
|---|---|---|---|
| A random backbone of DINOv2-small's shape, 32 images | 10 | 1,701 to 1,872 | 1e-5 |
| Clipped gradients of a module on pixels, 500 images | 42 to 46 | 1,930 to 2,001 | 3.8e-6 |
