# `predict` with several workers failed for an `hf:` model of 0.5.0

**Found by** an independent test of the clients, by a model. With an EfficientNet, two workers gave "backbone changed during the import", and one worker gave probabilities.

**Cause.** Such a model keeps [its earlier pixel values](hugging-face-pixel-values.md), but only the main process chose them from its identity.

**Fix.** The workers load the backbone by the same function.

**Cost.** None.

**Test.** `test_worker_loads_the_backbone_of_a_model_of_0_5_0`.
