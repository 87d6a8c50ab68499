# A module with a `TransformerEncoderLayer` could not be exported

An independent test of the researcher's tools, by a model, listed it as a lead, and a test confirmed it: in evaluation mode the layer calls a fused operator that has
no ONNX form. The export now switches PyTorch's fused attention off. Test: `test_transformer_layer_is_exported`.

With `nn.Unflatten` before the layer, the export ended in a traceback of ONNX Runtime: the exporter had turned the probe's batch size into a constant. A module is now exported for one row, and
the graph applies it to each row in a `Scan`, as training does under `vmap`. That holds for any use of the batch size, and costs a large batch its shared matrix products. The same test covers it.
