# A Flower client's variances were guessed by position

**Found** by an independent test of the import and the plug-ins, by a model. PReLU slopes behind a layer normalization lost their sign, and ended at +0.09 instead of -0.5.
With sorted keys, a third of the real variances were exported negative.

**Cause.** Flower passes arrays without names, so a [rule on shapes](flower-negative-variances.md) chose them.

**Fix.** At `job start`, a sentinel is briefly written into the running variance of PyTorch and Keras layers in the plug-in's process. The arrays in which `get_parameters`
returns it are variances, and so are those that the file of initial parameters names. Hospitals and exports follow the job's marks; if it has no tensors, as under 0.1.0, a hospital searches itself.
`--initial-model` inherits no marks. The first attempt missed Keras layers on the PyTorch backend.
The second [left the sentinel in saved state](flower-sentinel-saved.md) and [missed temporary models](flower-temporary-model.md).

**What remained.** Without such a layer or name, nothing tells a variance from a positive bias, so it is left unchanged. The old rule guessed some of these right.
Probing `fit` was rejected, since it reads a site's data.

**Cost.** Three more calls of `get_parameters`, and 0.2 s with Keras loaded. A running job keeps its guessed marks.

**Tests.** `test_only_running_variances_are_rectified_in_any_order`, `test_positive_biases_keep_their_sign_even_if_the_initial_model_marks_them`,
and the expected failure `test_client_without_layers_or_names_gets_no_negative_variance`.

Since 0.5.0, [names and `tensor_roles`](../../docs/data-and-models.md#flower-clients) mark the variances, and no sentinel is written.
