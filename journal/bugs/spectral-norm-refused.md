# A module with `spectral_norm` was refused

An independent test of the researcher's tools, by a model, listed it as a lead, and a test confirmed it. PyTorch's power iteration updates two vectors in every training call, and the loader refuses state between calls.

Freezing the vectors would have been accepted, but would divide by a number that is no longer the norm once the weight has moved. Both of PyTorch's variants now run 30 iterations from their initial vector in every call, so
the result depends on the weight alone and is the same at every site. That costs 60 matrix-vector products per layer and batch, and relies on PyTorch's private class `_SpectralNorm`.

Test: `test_spectral_norm_follows_the_trained_weight`, which compares logits, gradients and the ONNX graph with the exact norm.
