# Discarding a job hid earlier jobs without privacy

**Found** by an independent test of membership changes, by a model. After `padsum recover --discard-job`, a site that lost `data/` showed a lifetime epsilon of 9.9 instead of an unbounded one.

**Cause.** Such a job has no cost, and only `earlier_participation` names it. The placeholder dropped that field.

**Fix.** The [placeholder's signed statement](discarded-job-lost-participation.md) has it.

**Cost.** The job is still unknown to such a site if it is the discarded one, or if the command is interrupted before it signs.

**Test.** `test_placeholder_keeps_the_signed_participation_in_earlier_jobs`.
