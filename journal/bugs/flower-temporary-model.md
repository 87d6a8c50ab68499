# Variances were missed in a model that `get_parameters` builds and copies

**Found** by an independent test of the import and the plug-ins, by a model, before any release had it. 7 of 16 exported variances were negative.

**Cause.** A regression from [tracing variances](flower-variances-guessed.md). The first call's copies never saw the sentinel, and the second call built a new model. The test left out this combination.

**Fix.** During the trace, PyTorch's `state_dict` and Keras's `get_weights` write the sentinel before they read. Writing it at construction was rejected, since loading weights overwrites it.

**Cost.** Both methods are replaced for one call of `get_parameters`. Copies of a new model's variances that are read in another way are still missed.

**Tests.** `test_only_running_variances_are_rectified_in_any_order` and `test_modules_that_get_parameters_builds_and_loads_are_traced_and_restored`.
Keras is no dependency, so `get_weights` was checked once, with Keras 3.16 on the PyTorch backend.
