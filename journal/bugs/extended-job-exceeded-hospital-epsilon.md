# An extended job exceeded a hospital's epsilon

**Found by** an independent check of the budgets, by a model, from a lead of a test of the privacy promises. On 12 real hospitals, a job of epsilon 8 reused the statistic of a job of epsilon 1, and was extended from 12 to 40 rounds.
Its training cost 2.750 of a budget of 2.776. That is an epsilon of 10.45 for a hospital, where the manual says 9.7. Patients had 7.97, within their 8.

**Cause.** 9.7 assumes that training gets 88.5% of the budget. The planned rounds did, but further ones took whatever the statistic had not cost. That also happened after a raised epsilon, at a site that had missed the statistic's round, and in a job without a statistic.

**Fix.** In model format 7 under `"label"`, the model leaves the statistic's whole share unspent. That alone does not cover the last two cases, since only a site knows what it has paid. So its account stores that at the first training round, and it withholds the rest too.

**Cost.** In those cases, the rounds of an extension, and those after many lost ones, have as little budget as in a job that has paid for its statistic. The log's cost of a site that has withheld some is too high by that.
A site that has lost its ledger assumes that it has paid.

**Test.** `test_an_extended_job_spends_no_part_of_the_statistics_share_on_training`.
