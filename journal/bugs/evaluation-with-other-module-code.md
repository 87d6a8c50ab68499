# An evaluation ran other code than the model's

**Found by** an independent test of the clients, by a model.

**How it showed.** The sites had a version of the module that read another slice of the features. `job evaluate` reported an AUC of 0.47 (0.45 to 0.50) under the SHA-256 of a model that has 0.92.

**Cause.** Sites compared the tensors' names, shapes and frozen values, and nothing that the code computes.

**Fix.** A new job signs projections of the module's logits on the probe, and each site compares its own when it loads the module. The trained tensors get fixed pseudorandom values for that,
since a layer that starts at zero hides all code before it, and since a site may first load the module in any round. An export keeps the fingerprint, so `predict` and `job evaluate` check the researcher's code too.
A new training job takes that of its current code. A hash of the source would refuse a changed comment, and miss a changed library.

**Cost.** Five forward passes at loading, and cluster version 2. A difference below about 0.1%, or only on inputs unlike the probe, passes. A model of an earlier release has no fingerprint, so the sites are compared with the operator's code alone.

**Test.** `test_site_refuses_other_code_with_the_same_tensors` and `test_changed_code_may_continue_training_but_not_evaluate` in `tests/learning/pytorch/test_code_fingerprints.py`.
