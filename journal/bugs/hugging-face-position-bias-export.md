# A model on a BEiT backbone trained, but had no ONNX export

**Found by** an independent test of the inputs and connectors, by a model.

**Cause.** PyTorch's exporter cannot decompose fused attention with a relative position bias.

**Fix.** Every `hf:` backbone is exported with eager attention. Imports keep the fused kernel, so that stored features do not change.

**Test.** `test_attention_with_a_position_bias_converts_to_onnx`.
