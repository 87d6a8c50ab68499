# A module with a `TransformerEncoderLayer` could not be exported

An independent test of the researcher's tools, by a model, listed it as a lead, and a test confirmed it: in evaluation mode the layer calls a fused operator that has
no ONNX form. The export now switches PyTorch's fused attention off. Test: `test_transformer_layer_is_exported`.

With `nn.Unflatten` before the layer, the graph failed for another batch size than the probe's; `view(-1, ...)` works. Another lead, `spectral_norm`, is confirmed
and open: its power iteration keeps state between calls, so the loader refuses it (`test_spectral_norm_is_accepted`).
