# A Flower client saved the sentinel as its variance

**Found** by an independent test of the import and the plug-ins, by a model, before any release had it. A FedBN client saves its normalization state in `get_parameters` and loads it in `fit`.
All 12 sites held a variance of 233, and the weights ended at 1.218 instead of 1.

**Cause.** A regression from [tracing variances](flower-variances-guessed.md). The last call of `get_parameters` saw the sentinel, and every hospital traced if the job marked no variance.

**Fix.** Only a variance that equals a returned array gets the sentinel. `get_parameters` is called again after the values are restored, also after an exception.
A hospital traces only for a [job of an earlier release](flower-unmarked-variances.md).

**Cost.** One more call of `get_parameters`.

**What remained.** A client that keeps a copy from every call keeps one with the sentinel, so its [process is discarded](flower-sentinel-in-copies.md). Its files remain. Comparing values alone would not write anything, but cannot tell a new layer's variance from its scale.

**Tests.** `test_last_saved_state_has_no_sentinel`, `test_variance_that_the_client_does_not_return_is_never_overwritten`,
`test_hospital_does_not_trace_if_the_job_has_tensors_without_variances`, and the expected failure `test_history_of_saved_states_has_no_sentinel`.

Since 0.5.0, [names and `tensor_roles`](../../docs/data-and-models.md#flower-clients) mark the variances, and no sentinel is written.
