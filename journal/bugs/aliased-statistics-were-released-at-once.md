# Two jobs with one encoder attempted its statistic at the same time

**Found by** an independent check of the sites' records and the trunks, by a model.

**How it showed.** In a scripted run of the real state machines, one job had a key from before cluster version 2, and another its padded form. The leader opened a release for each.
A site confirms only its last upload, and once. So the confirmations can be split, and then neither sum is unmasked.

**Cause.** The sites took the two keys as one statistic, but the leader's two rules for concurrent releases still compared them for equality.

**Fix.** They ask the model whether it shares the other's statistic.

**Test.** `test_only_one_of_several_first_jobs_attempts_the_release_and_the_others_await_it`, with an alias.
