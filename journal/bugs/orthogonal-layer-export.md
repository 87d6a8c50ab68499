# A module with an `orthogonal` layer trained, but had no ONNX export

**Found** as a lead by an independent test of the clients, by a model. 0.3.0 failed too.

**Cause.** The export traced the parametrization, whose operators have no ONNX form.

**Fix.** Every parametrized tensor is computed first, and exported as a constant.

**Cost.** None.

**Test.** `test_parametrized_layer_is_exported_with_its_current_weight`.
