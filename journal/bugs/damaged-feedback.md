# A damaged control variate spoiled the model

**Found by** an independent test of the admitted weaknesses, by a model. One damaged sector in one site's `feedback.msgpack` took the AUC to 0.65 while the status was healthy.

**Cause.** The file had no checksum, and sums with control variates have no norm test.

**Fix.** The file has a checksum. A damaged one, or one of an earlier release with values beyond 1e9, is skipped with a warning.

**Cost.** That site's control variate restarts from 0, which biases the sums until both sides have forgotten it.

**Test.** `test_damaged_file_is_skipped_and_that_of_an_earlier_release_opens`.
