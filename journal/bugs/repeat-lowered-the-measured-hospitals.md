# After a repeated round, a report counted 12 of 16 hospitals with an AUC

**Found by** an independent test of [that estimate](evaluation-hid-failed-sites.md), by a model, on 16 hospitals.

**How it showed.** An opaque plug-in was evaluated with `hospital_level = "off"`, and all hospitals were killed after their uploads. The repeat gave 11.5 (10.5 to 12.6), although all 16 had an AUC.

**Cause.** Only under a hospital level do repeats have equal, known weights. Without one, each hospital uses what its budget affords, here 0.71, and the plan's limit stays 1.

**Fix.** Without a hospital level, the interval covers every weight from half of the limit to all of it. It is that wide also without a repeat, since the model need not know of an abandoned attempt.

**Wrong guess.** Killing only the coordinators showed nothing: the estimates stayed those of a first attempt.

**Test.** `test_interval_holds_after_abandoned_rounds_without_a_hospital_level` in `tests/learning/final/test_measured_hospitals.py`.
