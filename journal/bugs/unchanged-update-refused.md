# `job update` refused to sign or convert an unchanged job

**Found** as two leads by independent tests, by models, and confirmed by unit tests. Neither was run on real processes.

| Job | Cause | Fix |
|---|---|---|
| An extended one that kept its best version, stopped before its last round | It needs no second test, but the command added rounds for one. A stopped job accepts no change. | A new signature alone keeps `rounds`. |
| One of 0.1.0 with two to five abandoned attempts at an evaluation | That release spent the whole validation budget on them, so its epsilon was "already spent". | If a job of that release keeps epsilon and delta, only its training needs budget. |

**Cost.** The second job's later evaluations and its calibration have no weight. It trains, and its test round runs.

**Tests.** `test_signing_again_changes_no_setting_in_any_round_of_an_extended_job` and the two after it.
