# Sites with different frozen tensors trained different networks

An independent test of the researcher's tools, by a model, created a frozen random layer at the top level of a module's file, before padsum seeds
PyTorch. Twelve hospitals trained twelve networks without a message, and one exported file gave AUCs from 0.29 to 0.57. A job recorded only the
trained tensors.

A new job now records a fingerprint of the module's frozen parameters, buffers and tensor attributes, and every load of the module compares it: at a
hospital, in `predict`, in a report and in an ONNX export. It is four projections on seeded random signs, compared with a tolerance of 1e-4. A digest
was rejected, because a tensor that is computed from a seed may differ in its last bits between processors.

A job or model file of an earlier release has no fingerprint.
Release 0.3.0 cannot read a model file that has one. Test: `test_frozen_tensors_must_be_the_jobs_apart_from_rounding`.

The first version of this fix left the new field out of the table of the earlier formats' fields. An independent test of the upgrade, by a model, found that
coordinators then crashed on any released job with tensors. Test: `test_plugin_job_keeps_the_serialized_tensors_of_its_release`.

Another independent test, by a model, found two gaps: tensors in a list attribute were not covered, and a job that started from a model file of 0.3.0 took over its lack
of a fingerprint (`test_job_that_starts_from_a_model_without_a_fingerprint_gets_one`). Both are closed.

A tensor in a global variable was the last gap, since it is not among the module's attributes. The loader now records the operands of PyTorch's operators during one call in each mode, and adds those
that the call has not computed. That covers NumPy arrays too. A parameter in a plain list, which is never trained, now counts as frozen. A plain Python number is not covered. The same test has a case for each.
That change first counted the `weight` attribute of `weight_norm` as frozen, and so refused sites with other initial values, as an independent test by a model saw once (`test_initial_values_of_a_normalized_weight_may_differ_between_sites`).
Leaving out every tensor with a gradient function then missed a buffer that was computed without `torch.no_grad()`, as the next such test showed. Such a tensor now counts if a call reads it
(`test_buffer_that_was_computed_with_gradients_must_be_the_jobs`).
