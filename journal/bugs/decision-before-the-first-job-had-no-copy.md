# A decision before a site's first job had no copy

**Found by** an independent check of the sites' settings, by a model. After `site remove-trainer` at a stopped site that had run no job, an older bundle permitted the trainer again. Pauses and refusals were lost in the same way.

**Cause.** The commands wrote the copy only into an existing `ledgers/`, and suppressed the error. The unit tests created that directory.

**Fix.** A command creates it as the bundle's owner, if that user also owns the data set. In another user's data set it stays with the daemon or `install-service`, since a directory with the wrong owner would stop the site's jobs.

**Test.** `test_data_set_keeps_a_decision_from_before_its_first_job`.

**An independent check,** by a model, ran `site pause` as root and restored an older bundle. The pause held if one user, root or another, owned the bundle and the data set, and `ledgers/` got that owner.
With two owners no copy was written, as intended. An import into a directory with only such a copy kept it.
