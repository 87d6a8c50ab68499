# A module that applied one layer twice crashed the loader

An independent test of the researcher's tools, by a model, found it. `functional_call` replaced the layer's tensors once for each of its two names, and
afterwards the layer held a plain tensor instead of its parameter. padsum now names each attribute once, also those that share a tensor, and turns PyTorch's own
handling of ties off. This costs nothing. Test: `test_sum_equals_that_of_separate_backward_passes`, with `build_shared_layers`.
