# A site that had joined again refused the running job after an upgrade

**Found by** an independent test of the operator's commands, by a model. Under 0.3.0, a site was removed, joined again with the same data set, and contributed.
After the upgrade it refused that job, and was told to restore the data set that it had. Without a spare hospital, no round was saved.

**Cause.** [An earlier fix](former-id-with-earlier-import.md) trusts no import of 0.3.0 once a round lists a former ID. That release has not recorded what it read.

**An attempt** trusted the import if a round listed the site's own ID, as at any other upgraded site. An independent test, by a model, then let a site return with other
split fractions, and a moved patient reached an epsilon of 9.68 of 8. It was undone: nothing tells the two cases apart, and a leak outranks a wait.

**Fix.** The refusal stays. It now says which rounds record a data set, and the upgrade steps name the case.

**Cost.** Such a site waits for the next job.

**Test.** `test_site_that_rejoined_under_an_earlier_release_may_have_moved_its_patients`.
