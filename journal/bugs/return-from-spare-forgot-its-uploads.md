# A return from a spare bundle forgot the spare's uploads

**Found by** an independent test of the fixes to the budgets, by a model. A site started a job, failed over to a spare that named the first ID, and went back afterwards. It joined a second job, and
reached an epsilon of 11.47 under a limit of 10, while its status said 7.17.

**Cause.** `merge_peer_account` ignored the other ID's account of any job that this ID had admitted, and the log reports only an ID's own uploads.

**Fix.** Once the own account is closed, the other is merged into it. The spare's costs include those before the failover, so the higher ones count, or the whole budget if its copy is still open.

**Cost.** If fewer than ten hospitals of one federation share a data set, a job that is stopped early can count at its whole budget.

**Test.** `test_return_from_a_spare_bundle_takes_over_its_uploads`.
