# A `fit` that returned its input spent the whole budget

**Found by** a model that read the limits of [the failure signal](../decisions/failure-detection.md). Such a job trained on noise alone, and only its test AUC showed it.

**Cause.** An update of exactly zero counted as a success.

**Fix.** With privacy and model format 7, it is a failure: the hospital logs it, and sends the failure signal. A failure's update was already zero, so the sensitivity stays 2.
The first training round is exempt, since a warm-up may start at a rate of 0, and so is a site whose data set has no training rows.

On a real cluster of 11 hospitals at epsilon 30, such a Flower app paused after round 2 of 12.

**What failed.** At first `simulate_job` raised this error in round 2, like any other, which broke seven tests whose plug-ins return their input. It now only logs it, and its history has the failure signal.

**Cost.** A plug-in that returns its input on purpose at most hospitals, for 5% of the budget, now pauses its job until `job resume`.

**Tests.** `test_fit_that_returns_its_input_at_all_hospitals_is_detected` and the test after it.
