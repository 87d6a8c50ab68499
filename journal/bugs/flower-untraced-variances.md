# Three kinds of Flower client had no variance traced

**Found** by an independent test of the Flower adapter, by a model, before any release had it. Up to 9 of 16 exported variances were negative, and a Keras export predicted only NaN.
All three were regressions from [tracing variances](flower-variances-guessed.md).

| Client | Cause | Fix |
|---|---|---|
| Has Keras's `Normalization` layer, as EfficientNet does | Only `BatchNormalization` got the sentinel | Both layers get it |
| Has two models and no `get_parameters`, as for FedProx | Neither model was read | The first one with the file's shapes is traced |
| Builds its model under `torch.inference_mode` | Restoring the variance raised an error, which discarded the trace | Both writes use that mode |

**Cost.** An array that is named exactly `variance` now counts as one.

**Tests.** `test_variance_of_a_keras_input_normalization_is_rectified`, `test_variances_of_an_unnamed_file_are_traced_in_one_of_several_models` and
`test_model_that_is_built_in_inference_mode_is_traced`.
