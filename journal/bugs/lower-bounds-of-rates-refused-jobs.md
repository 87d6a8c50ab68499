# Lower bounds of the devices' rates refused jobs that fit

**Found by** an [independent check](first-rate-refused-a-job-on-a-trunk.md), by a model, for the first seconds. Its reproduction, also by a model, showed a lasting case.

**How it showed.** On links of 40,000 B/s, `job start` said for 7 s that they could never hold a graph job. With pools that were full from the start, the links still reported 1,275 B/s after 40 s: the rate of the hospital's own test draw.

**Cause.** A hospital estimates a device's rate from the growth of its pool. A link that starts within the window, a full pool, and a device that generates on request show only a lower bound. The leader took that as the rate, and a link that was yet to report one as dead.

**Fix.**

- A stock report marks those links in an advisory value. A job that fits only if they generate more is accepted, with the note that its fit is unknown.
- For 10 s after a buffered link's first report, or a doubling of its rate, a refusal or warning is checked again each second. That also covers hospitals of 0.5.0, and links that start later than others.

Waiting alone was the first plan; it would have left the full pools. Refusing nothing in those 10 s would have admitted oversized jobs after each change of leader.

**Cost.** Such a refusal takes up to 10 s. An oversized job on full pools is accepted, and its status then names the shortage.

**Open.** That job [stalls](../decisions/check-of-reply-encryption.md), which the README lists as a known issue. The expected failure is `test_job_that_can_never_fit_is_refused_on_full_pools`.
The leader alone cannot fix it: a slow and a fast link with full pools send the same report, so a refusal would bring back the bug above. A hospital would have to measure the rate with a larger test draw, which was not built.
That test gives the leader the same report as `test_rate_of_a_full_pool_refuses_no_job`, so a fix must give it a measured one.

**Tests.** `test_first_rate_estimates_of_a_few_links_refuse_no_job`, `test_rate_of_a_full_pool_refuses_no_job`, `test_job_that_does_not_fit_is_refused_once_the_rates_have_settled`.
