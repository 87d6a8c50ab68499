# The status said that working links generate no key

**Found by** an independent check of the sites' records and the trunks, and explained by a second one. Both were by a model.

**How it showed.** With two jobs near a trunk's limit, the second job's status said for up to minutes that all links generate no key, while `status --links` showed 40 KB/s on each.
The first guess was that a drained trunk looked dead to the hospitals. The link table ruled that out.

**Cause.** The job's preview at the start, before any link had a rate, had found no round. That result stayed until the job's first round, and the status showed it whenever the job waited for another job's key.

**Fix.** A later plan that finds a possible round discards it.

**Test.** `test_expected_shortage_ends_once_the_due_round_awaits_links_that_generate_key`.
