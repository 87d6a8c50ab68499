# `statistics.json` named another job than the one that had released the statistic

**Found by** a model that read the code, and then shown by a test.

**How it showed.** With two concurrent first jobs, the record named the one that had prepared its values last. A site supplies a lost statistic from the named job's models,
so it supplied none if that job had been stopped before it got the statistic.

**Cause.** The job's ID was stored when the values were prepared, once per key.

**Fix.** It is kept with the plan of the upload, and stored at the confirmation.

**Test.** `test_record_names_the_job_of_the_release_and_not_a_concurrent_one`.
