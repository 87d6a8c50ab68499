# A site listed a finished job as stopped

**Found by** an independent test of a hospital's commands, by a model, at a site that had refused the job before its end.

**Cause.** Every state but `running` became `paused` or `stopped`. A stored last model usually hid that.

**Fix.** Each state has its own status; a finished job whose last model the site lacks is `ended`.

**Test.** `test_job_that_has_finished_without_the_site_is_not_listed_as_stopped`.
