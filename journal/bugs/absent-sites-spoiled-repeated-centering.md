# Sites that had missed the lost rounds left repeated centering no weight

**Found** as a lead by an independent test of the budget fixes, by a model.

**Cause.** After [a recovery to before centering](recovery-before-centering.md), a site that was absent is charged the lost rounds, has no record of centering's part, and so has a weight of 0.
If more than a tenth were absent, the plan's limit fell to 0.001 and the center was noise.

**Fix.** Hospitals with a weight of 0 do not count towards the tenth that the leader may leave out. It still invites them if fewer than `min_participants` would remain.

**Rejected.** An absent site could assume one lost attempt. It cannot tell itself from a site whose lost ledger had many, so that would weaken the bound on the repeats.
The witnesses could report centering's cost with the job's, but each knows only its own attempts, and one that missed an attempt would understate another site's. The only sound bound is that the repeats have spent all of their share, which is a weight of 0.

**Cost.** The center omits those sites, as the lost one did. It is still noise if the job resumes with fewer than `min_participants` hospitals that have the record.

**Test.** `test_hospitals_that_missed_the_lost_rounds_do_not_lower_the_weight_of_repeated_centering`, and the expected failure after it.
