# A job update left a stale control variate

**Found by** an independent test of the rounds, by a model. After any `job update`, a job with control variates kept moving in the direction of its earlier updates.

**Cause.** Each hospital's variate restarted from 0 with the new revision, while the model kept their sum.

**Fix.** The update resets the sum too. That alone was not enough: the step had shrunk to the size of the residuals, so whole updates were clamped to a tenth. The step is now reset as well.

**Cost.** The variates are learned again, in about ten rounds.

**Test.** `test_job_update_leaves_the_step_of_a_job_with_control_variates_unchanged`.
