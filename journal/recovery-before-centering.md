# A recovery to before centering degrades the whole job

**Found** by an independent test of the budget fixes, by a model. A recovery lost a job's first rounds. Its test AUC was then 0.91
instead of 0.98 with `hospital_level = "off"`, and the status was healthy. One run at the default level was also worse.

**Cause,** by reading. The hospitals have already paid for centering, so its repeat has a weight of 0.001 and the center is lost in noise.

**Still open,** with no attempt yet. Starting a new job avoids it.

**Test.** `test_recovery_to_before_centering_keeps_the_center`, an expected failure.
