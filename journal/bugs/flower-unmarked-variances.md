# Variances that an earlier release had missed stayed negative

**Found** as a lead by an independent test of the Flower adapter, by a model, and confirmed by the test below.

**Cause.** Hospitals followed the marks in `job.tensors`, which releases up to 0.3.0 [guessed](flower-variances-guessed.md).

**Fix.** A new Flower job's statement has `has_traced_variances`. Without it, a hospital searches in a [temporary process](flower-sentinel-in-copies.md), and adds the result to the job's marks.
It removes no mark, since the search misses some variances that the guess found.

**Cost.** One more load of the client when a hospital starts to work on such a job.

**What remained.** An export runs no client, so it follows the old marks. A new job with `--initial-model` gets new ones.

**Tests.** `test_hospital_searches_only_for_a_job_of_an_earlier_release`, and the expected failure `test_export_rectifies_a_variance_that_an_earlier_release_did_not_mark`.

The remaining case is now [a documented limit](../../docs/upgrading.md#what-jobs-of-030-or-earlier-may-have-left).
