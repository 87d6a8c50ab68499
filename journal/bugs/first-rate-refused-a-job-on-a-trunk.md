# Just after a start, a job that fits a trunk was refused

**Found by** an independent check of the sites' records and the trunks, by a model.

**How it showed.** In one of three runs, `job start` said that the links could never hold the job, 0.6 s after the hospitals had connected. The same job ran in the others. Of 21 links, the 20 across the trunk had no rate yet.

**Cause.** A link without a rate counted with the median of the others, which was the first estimate of the only link outside the trunk. That is inferred from the messages; the race was not repeated.

**Fix.** A buffered link in a group counts with the group's rate, which is what it reports later.

**Test.** `test_buffered_link_without_a_rate_counts_with_that_of_its_trunk`.

**Outside groups.** A later check, also by a model, saw a graph job refused within 1 s of the start in two of ten runs. In one, a logged copy of the rates had 345 to 405 B/s on 16 links of 40,000 B/s, and none on 50.
That is [fixed too](lower-bounds-of-rates-refused-jobs.md).
