# After an upgrade, the status omitted what a recovery of 0.3.0 had lost

**Found by** an independent test of the operator's tools, by a model. After `padsum recover` under 0.3.0 and the changelog's upgrade, the status showed epsilon 4.34 where the hospitals had 5.88.

**Cause.** The leader took the hospitals' reports on the current job only while its model had an earlier format, or no round had followed the recovery. `padsum job update` converts the model before any site can report.

**Fix.** The reports count, and rounds wait for their commit, until this release has saved one of the job's rounds. The same run now shows 6.02, and a hospital 6.05 with its reservation.

**Cost.** In a federation that has had a forced recovery, [forfeited reservations](forfeited-reservations-charged-to-all.md) of the running job are charged to all once, at the upgrade.

**Test.** `test_converted_job_takes_the_costs_that_an_earlier_releases_recovery_has_lost`.
