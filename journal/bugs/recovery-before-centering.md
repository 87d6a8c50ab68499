# A recovery to before centering degraded the whole job

**Found** by an independent test of the budget fixes, by a model. A recovery lost a job's first rounds. Its test AUC was then 0.91
instead of 0.98 with `hospital_level = "off"`, and the status was healthy. One run at the default level was also worse.

**Cause.** The weight of a repeated centering round falls with what the earlier attempts have cost. A hospital took its whole train cost for that, since no training precedes centering. After the recovery
that included the lost training rounds, so the repeat had a weight of 0.001 and the center was lost in noise.

**Fix.** At a job's first training round, the ledger records what centering has cost. Later repeats are limited by that record, and are reserved in it before their upload. The lost round so counts as one attempt:
its repeat has full weight with `"off"`, and a third by default, as any [other repeat](spoiled-centering-round.md). All repeats together still share a sixth of the first attempt's cost. The log cannot tell the two costs apart,
so it charges such a repeat in full.

A third of the weight still triples the center's noise. So at the default level, a hospital that has trained on the lost center fills up the rest of its weight with it. That center is public and costs no budget; it is scaled to the
bound on the norm, so a forged one cannot clamp the records' part. A hospital forgets it at a restart, and then sends only the repeat's own weight.

**Rejected.** Refusing to resume would stall a federation that can go on. With `"off"`, sending the earlier center would make the patient count depend on how many hospitals still have it.

**Cost.** One number per job in the ledger. A hospital without the record, or with less than 1.5% of the budget left, still has no weight in the repeat.

**Tests.** `test_recovery_to_before_centering_keeps_the_center`, `test_forged_center_neither_changes_nor_clamps_the_part_of_a_hospitals_records` and `test_training_between_repeats_gives_centering_no_more_weight`.
