# An infinite trainer option disabled a site's controls

**Found** by an independent test of the clients, by a model. With `trainer_options.max_grad_norm = inf`, `site refuse` said that
the site had received no job, while its updates went on.

**Cause.** The site's status is JSON, in which the option became `null`. No job accepts that, so every reader took the status for
damaged.

**Fix.** The site describes such a value as text. Refusing it in new jobs was rejected: it is a usual way to turn clipping off,
and running jobs have it. The approval code comes from the signed bytes, and the trainer gets the number.

**Test.** `test_job_with_an_option_that_json_lacks_can_be_reviewed_and_refused`.
