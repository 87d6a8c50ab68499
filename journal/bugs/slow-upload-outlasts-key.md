# One slow upload stopped a key-limited job for good

**Found** by an independent test of the rounds, by a model. Two hospitals uploaded slowly once, and no round opened again. A model
of 32 million parameters did the same after its centering round, whose latency was scaled to the model's size.

**Cause.** Measured uploads raise the plan's timeout to half of the key's lifetime, which leaves 40% of it as stock. Only a round
measures them again.

**Fix.** When key expires before it suffices for such a timeout, the measurements are discarded. Never raising the timeout while
key expires was rejected: that flag lasts for the job, and lines that really are slow need the time.

**Cost.** If both the lines and the key are too slow, rounds are now lost and retried instead of never opened. Three versions
of the test passed without the fix. A stock report from before the change still showed enough key, and then a round of fewer
hospitals fitted into the shortened lifetime. The links are now too slow for that too.

**Test.** `test_uploads_that_were_slow_once_do_not_keep_the_key_from_sufficing`.
