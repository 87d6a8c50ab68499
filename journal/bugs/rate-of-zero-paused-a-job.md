# One round with a rate of 0 paused a job

**Found by** an [independent test](../decisions/check-of-the-synthetic-run.md), by a model. On a real cluster of 11 hospitals at epsilon 30, a Flower app with a rate of 0 in round 2 of 4 paused, and `job wait` failed.

**Cause.** [An unchanged model counted as a failure](unchanged-parameters-spent-the-budget.md) in every round but the first, and in a short job one round is evidence enough. A converged model is the same case.

**Fix.** It counts only until the plug-in has changed the parameters once in this job at this hospital. Each upload is still a clipped update or the signal, so the sensitivity stays 2. The same job now finishes.

**What remains.** A hospital forgets that change at a restart. A plug-in that stops learning after some rounds is not detected, as with 0.5.0, and one whose rate is 0 in its first several rounds can still pause.

**Test.** `test_rate_of_zero_after_a_change_pauses_no_job`.
