# A finished job left the status degraded

**Found** by an independent test of the operator's tools, by a model. After an extension without more epsilon, the job finished, and the status said
that no hospital can contribute.

**Cause.** Each hospital's last weight was still compared with the limit of a next round, although none would follow.

**Fix.** A spent job budget is a problem only until the job has finished or is stopped. It costs nothing.

**Test.** `test_spent_budget_is_no_problem_once_the_job_has_finished`.
