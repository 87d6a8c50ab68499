# A trainable Keras weight named `variance` lost its sign

**Found** by an independent test of the clients, by a model, before any release had it. The weight ended at +0.03 instead of -2.98.

**Cause.** A regression from [tracing Keras's `Normalization`](flower-untraced-variances.md). During the search, `get_weights` chose variables by name.

**Fix.** It chooses them by their layer's class, as the search of existing layers does.

**Cost.** It calls Keras's private `_flatten_layers`. That was checked once with Keras 3, on a nested model that `get_parameters` builds.

**Test.** `test_keras_weight_that_is_only_named_variance_keeps_its_sign`.
