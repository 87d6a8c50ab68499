# After a clock was set back, an old bundle forgot a refusal

**Found by** an independent test of the copies of a site's refusals, by a model.

**How it showed.** A site paused and resumed while its clock was an hour ahead. After a backup the clock was corrected, the site left, and the bundle was restored. It sent 54 updates and shares, although every copy had its departure.

**Cause.** A copied restriction holds unless the bundle has a decision that is at least as recent, and that order was the wall clock's.

**Fix.** Each decision counts as later than those before it on the same subject in `decisions.json`. The times are adjusted when they are read, so the format is unchanged, and decisions of release 0.5.0 are covered.

**Cost.** None.

**Test.** `test_old_bundle_forgets_no_decision_after_the_clock_was_set_back`.
