# A site listed a finished job as stopped

**Found** by an independent test of the clients, by a model. The site was down from round 34 of 60 until the next job had started.

**Cause.** The site called every earlier job `stopped` whose last round it lacks, although no message tells it how a job ended.

**Fix.** It lists such a job as `ended`, with the rounds of its own model.

**Cost.** A job that was really stopped is also `ended` at a site, once a later one has started.

**Test.** `test_job_list_has_the_operators_status`, whose earlier job is now `ended`.
