# A failing `predict` spent the whole budget

**Found by** a model that read this journal's limits, and showed it on real processes: `predict` raised at all 12 hospitals, and the job ended healthy, without a result.

**Cause.** Only training uploads had the [failure signal](../decisions/failure-detection.md). The first evaluation did not even call `predict`, and logits in place of probabilities counted as 0.5 without an error.

**Fix.** In model format 7, an opaque plug-in's evaluation has a second value. A failure sends no vote, so sqrt(3) / 2 there costs nothing. Mostly invalid scores are a failure too.

That alone is too weak. By calculation, the five evaluations of 12 hospitals at epsilon 8 add up to a log-likelihood ratio of 13, below the threshold of 14. So if an evaluation's estimate of the failed share exceeds a half,
the hospitals at which it has failed send the training signal, which has far more budget, until the next evaluation or `job resume`.

**Rejected on paper.** Sending that signal after every failure would take the updates of a failing minority away for good. Calling `predict` in each training round would take its time from `training_s`.

**Cost.** The job trains until its first evaluation, by default a fifth of its rounds. After a false suspicion, a failing minority loses its updates for one interval. A `predict` that raises on purpose now pauses its job.

**Tests.** `test_predict_that_fails_at_all_hospitals_is_detected` and the two after it in `tests/learning/plugins/test_failures.py`.
