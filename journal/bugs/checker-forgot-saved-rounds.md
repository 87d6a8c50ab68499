# The simulation's checker forgot rounds that a recovery had kept

**Found** in a run of 2,000 fresh seeds: seed 940023 violated P3.

**Wrong guess.** A paused hospital seemed to read the buffered publication of a round that the recovery had given up. An independent test, by a model,
found that round's entry and aggregate on all three disks.

**Cause.** A forced recovery cleared the checker's whole record of saved rounds. A lagging hospital then replayed one that was kept.

**Fix.** A shown round must have been verified on a majority of the disks at some time. The system is unchanged.

**Tests.** `test_lagging_hospital_may_show_a_round_saved_before_a_forced_recovery` and `test_checker_rejects_a_shown_round_that_was_never_saved`.
