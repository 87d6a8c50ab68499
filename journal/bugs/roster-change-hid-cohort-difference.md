# A roster change hid the difference between two cohorts without privacy

**Found by** an independent test of the privacy promises, by a model. Two counts, before and after `member add` or `member remove`, gave one site's 173 patients and 67 cases to within 2.

**Cause.** The account had only the signed IDs, and both the site and the leader evaluated them in the current roster.

**Fix.** The account names everybody who has been in the job's cohort, in its existing field. The check is repeated at each upload of a job's first round, since the roster can
change after the admission. A later change is like a dropout, and does not end the job. An earlier release's default cohort counts as every ID that was issued before the upgrade.

**Cost.** After a member has left, a job without privacy needs a cohort that differs by ten from each earlier such job's with that member. A member that was added before the upgrade counts as one
of the earlier cohort at the sites, since no record of theirs says otherwise: a site with that member added before the job has the same files. The log has each job's rosters, so the leader
makes that check (`tests/coordinator/test_earlier_cohorts.py`). The highest listed ID was rejected as a substitute, since a dropout would look like a later member.

**Tests.** `test_change_of_the_roster_changes_the_cohort_of_the_next_job` and `test_default_cohort_of_an_earlier_release_has_every_id_until_the_upgrade`.
