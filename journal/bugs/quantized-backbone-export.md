# The ONNX export of a quantized backbone differed from `predict`

**Found** by an independent test of the clients, by a model. With a backbone from `quantize_static`, about 375 of 624 X-rays
differed, by up to 0.029.

**Cause.** A regression of the fix for [mixing backbones](onnx-backbone-mixes-images.md). That moved the backbone's nodes into a
`Scan`, and left its weights in the outer graph. onnxruntime then ran other kernels, which round differently. The export's own
comparison passed, because its three images had saturated probabilities.

**Fix.** The weights are in the graph of their nodes. The largest difference is now 1e-6. A first test with one convolution and no
bias passed without the fix; it now uses the real quantizer on two layers.

**Test.** `test_exported_graph_computes_a_quantized_backbones_features_exactly`.
