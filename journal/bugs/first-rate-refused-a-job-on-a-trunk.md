# Just after a start, a job that fits a trunk was refused

**Found by** an independent check of the sites' records and the trunks, by a model.

**How it showed.** In one of three runs, `job start` said that the links could never hold the job, 0.6 s after the hospitals had connected. The same job ran in the others. Of 21 links, the 20 across the trunk had no rate yet.

**Cause.** A link without a rate counted with the median of the others, which was the first estimate of the only link outside the trunk. That is inferred from the messages; the race was not repeated.

**Fix.** A buffered link in a group counts with the group's rate, which is what it reports later.

**Test.** `test_buffered_link_without_a_rate_counts_with_that_of_its_trunk`.

**Still open outside groups.** A later check, also by a model, saw a graph job refused within 1 s of the start in two of ten runs. In one, a logged copy of the rates had 345 to 405 B/s on 16 links of 40,000 B/s, and none on 50.
A hospital knows that its first estimate is a lower bound, but its report does not say so. Refusing nothing while most links lack a rate would cover that run, but not one in which all have their first estimate,
and it would admit an oversized job beside many dead links. A whole fix needs a new field in the report. Neither was built. `test_first_rate_estimates_of_a_few_links_refuse_no_job` is an expected failure.
