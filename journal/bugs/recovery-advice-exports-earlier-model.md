# The advice of a recovery exported the earlier model

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `padsum recover` told a hospital that stays offline until the next job to omit `.replaced`. That wrote the backup's model of 7 rounds, not the hospital's of 19.
After a recovery from empty disks, the opposite happened: a hospital that was online had no `.replaced`.

**Cause.** The sentence had the rule of 0.4.0, whose leader served only the current job. Now it depends on whether the hospital takes the ended job's last model, not on when it returns.

**Fix.** The advice goes by `padsum job list BUNDLE`, which shows which of the two cases holds. It costs nothing.

**Test.** `test_export_advice_covers_a_hospital_that_misses_the_recovery` in `tests/operations/test_recovery_loss.py`, which had required the wrong sentence.
