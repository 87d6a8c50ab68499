# After a recovery, every hospital counted as left out

**Found** by an independent test of the monitoring, by a model. After `padsum recover`, `hospital_rounds_since_included` was above 100,000 for all, and the alert fired.

**Cause.** The metric subtracted round IDs, which a recovery raises by that much and each change of leader by three.

**Fix.** The log's state counts the saved rounds since each hospital's last one. For a hospital that is in no round since the upgrade, it counts IDs up to the last saved round.

**Cost.** One number per hospital in the stored state.

**Tests.** `test_forced_recovery_makes_no_hospital_count_as_left_out`, `test_metric_counts_missed_rounds_and_not_round_ids`.
