# A model of 0.3.0 with `spectral_norm` gave other probabilities

**Found** by an independent test of the upgrade, by a model: 0.28 instead of 0.39 for one image.

**Cause.** The [fix for training mode](spectral-norm-refused.md) ran its power iteration in every layer. In evaluation mode PyTorch runs none and uses the stored vectors, and 0.3.0 had accepted such layers.

**Fix.** A layer that the factory leaves in evaluation mode has no iteration. Leaving the layer untouched failed, since PyTorch cannot export its `vdot` to ONNX.
The first fix ordered the columns differently from the stored vector for `dim=2`, which an independent test found.

**Cost.** None.

**Test.** `test_spectral_norm_in_evaluation_mode_keeps_its_vectors`.
