# One round with a rate of 0 paused a job

**Found by** an [independent test](../decisions/check-of-the-synthetic-run.md), by a model. On a real cluster of 11 hospitals at epsilon 30, a Flower app with a rate of 0 in round 2 of 4 paused, and `job wait` failed.

**Cause.** [An unchanged model counted as a failure](unchanged-parameters-spent-the-budget.md) in every round but the first, and in a short job one round is evidence enough. A converged model is the same case.

**Fix.** It counts only until the plug-in has changed the parameters once in this job at this hospital. Each upload is still a clipped update or the signal, so the sensitivity stays 2. The same job now finishes.

**After a restart.** A hospital forgot that change, which a later reading found. With 40 simulated hospitals that restart in every round, a rate of 0 in the rounds 2 to 10 of 100 paused the job.
A hospital now keeps one byte per job, `changed-JOB_ID.msgpack`. It writes that in every training round, without fsync, so its value affects neither time nor errors. A power loss can drop its last change.

**A rate of 0 from the start is no bug.** Such a job does pause, in simulation at the default epsilon, with three runs for each of 1, 2, 3, 5, 6, 8, 12 and 20 rounds at that rate:

| Job's rounds | Hospitals | Most rounds without any pause | Fewest with one |
|---|---|---|---|
| 20 | 12 | 3 | 5 |
| 20 | 40 | 1 | 2 |
| 100 | 12 | 8 | 12 |
| 100 | 40 | 6 | 8 |

Until its first change, this plug-in returns what one that never learns returns, so every rule that sees only results treats both alike. Each exempt round is one more that a broken plug-in spends on noise.
At the pause, those rounds have spent about 5% of the budget or more on noise alone, as its message says, and `job resume` continues. A Flower job's signed schedule would show a later rate,
but only for values from the server's own loop, not for those of a strategy or a client. A plug-in that stops learning after some rounds is not detected, as with 0.5.0.

**Tests.** `test_rate_of_zero_after_a_change_pauses_no_job` and `test_restart_of_all_hospitals_keeps_whether_the_parameters_have_changed`.
