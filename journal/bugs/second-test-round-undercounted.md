# A test round after a raised epsilon cost more than the model counted

**Found by** an independent test of the clients, by a model. A job finished at epsilon 3, and was extended at epsilon 8 with sites that had missed its test. They spent 6.28 on the second test, and the status said 4.92.

**Cause.** The model counts every later test or centering attempt as a repeat, on top of the first. That covers a site's first upload only if the first attempt had the same epsilon. A site without a cost of its own still sent at full weight.

**Fix.** In such a round, no site offers more weight than the model will count. The same run now measures 1.34 from the uploads. Counting more in the model instead would have changed the digests of stored rounds.

**Cost.** That test has a repeat's weight, as it always had if the first sites took part. A site's ledger still charges its first upload in full, which [bounds the repeats](../decisions/weight-limit.md), so it can exceed the operator's status.

**Test.** `test_hospital_that_missed_an_attempt_at_a_lower_epsilon_spends_no_more_than_the_model_counts`.
