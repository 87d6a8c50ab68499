# Two alerts fired on a healthy federation

**Found** by an independent test of the connectors, by a model.

| Alert | Cause | Fix |
|---|---|---|
| `PadsumHospitalLeftOut` named a hospital that was in every round | Its metric was the maximum over paused jobs too, whose count no round lowers | Only running jobs count |
| `PadsumRoundsStalled` paged between the rounds of an hourly job | It expected a round in every 30 minutes | If all running jobs have intervals above 15 minutes, one must be late and due. The new metric `job_interval_seconds` tells |

My first idea needed no new metric: no page while the job waits for its interval. But a job with a short interval can wait so after each lost round, and a plug-in trains for half of its
first interval. `job_late` alone is never set for an unpaced job, and stays set for three hours after an hourly job's outage.

**Tests.** `test_hospital_in_every_round_has_missed_none_beside_a_paused_job`, `test_45_minutes_without_a_round_page_only_if_one_is_overdue`.
