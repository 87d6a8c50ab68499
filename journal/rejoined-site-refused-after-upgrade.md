# A site that had joined again refused the running job after an upgrade

**Found by** an independent test of the operator's commands, by a model. Under 0.3.0, a site was removed, joined again with the same data set, and contributed.
After the upgrade it refused that job, and was told to restore the data set that it had. Without a spare hospital, no round was saved.

**Cause.** [An earlier fix](former-id-with-earlier-import.md) trusted no import of 0.3.0 once a round listed a former ID, because that round might be one of this release.

**Fix.** The import is trusted if a round lists the site's own ID and the log names none of its imports. Only an earlier release writes such a round, and former IDs were removed before it.
So every round that has read the site ran under an earlier release, exactly as at any other upgraded site. The refusal now says which rounds record a data set.

**Cost.** Such a site shares the open issue of all upgraded sites: if it returned with another data set, only the upgrade step makes it refuse.
One that joined again but was in no saved round before the upgrade still waits for the next job, since it cannot tell which release ran its former ID's rounds.

**Test.** `test_site_that_rejoined_under_an_earlier_release_is_upgraded_like_any_other`.
