# A roster change hid the difference between two cohorts without privacy

**Found by** an independent test of the privacy promises, by a model. Two counts, before and after `member add` or `member remove`, gave one site's 173 patients and 67 cases to within 2.

**Cause.** The account had only the signed IDs, and both the site and the leader evaluated them in the current roster.

**Fix.** The account names everybody who has been in the job's cohort, in its existing field. The check is repeated at each upload of a job's first round, since the roster can
change after the admission. A later change is like a dropout, and does not end the job. An earlier release's default cohort counts as every ID that was issued before the upgrade.

**Cost.** After a member has left, a job without privacy needs a cohort that differs by ten from each earlier such job's with that member.

**A member that was added between a job of 0.5.0 and the upgrade** first counted as one of that job's cohort at the sites. Only an upgraded leader refused the next job, from the log's rosters (`tests/coordinator/test_earlier_cohorts.py`).
The guess that a site has no record of it was wrong: its record of sent data names the job's rounds, and its audit log has their lists. The cohort now ends at the highest ID that its bundle's roster has,
or that any plan or list up to the job's last round names. The highest listed ID alone had been rejected, since a dropout would look like a later member. Now that needs a member which was added later than the bundle was issued and has never been listed.
The two sums do reveal such a member, so the refusal is right.

With coordinators of 0.5.0 and upgraded sites, all 12 refused the second count. With the member added before the first count, none did.
A site whose audit log no longer has a list of the job counts every ID so far, as before: it has the same files wherever the member was added, and a refusal would end all such jobs on an unchanged cohort.
A lying leader gains nothing by that, since it can isolate a site as a dropout in any job without privacy.

**With hubs.** An independent check, by a model, repeated that with 18 sites and 6 hubs. Only holders log a list, so only the hubs refused. The count went on with the others, and the two sums differed by 7 sites instead of 1.
It needs a leader of 0.5.0. Three fixes were examined and rejected:

| Option | Why not |
|---|---|
| Other files of a site | Its plans name only holders, its state has only the last log entry, and its status has the cohort's size in the current roster |
| A site without a list assumes the bundle's roster | Every federation with hubs that has added a member before such a job could run no further one on the same cohort |
| A refusing hub also declines to hold | A leader of 0.5.0 takes that for a failure of the hub, which would cost the other jobs their holders |

**Fix with hubs.** The guess that such a site must know the earlier cohort was wrong: it only has to refuse while nobody else checks. A job of model format 7 was started after the commit of cluster version 2, so a leader has compared it with the log's rosters.
A site without a list marks the IDs that neither its bundle nor a plan up to that job names, unless it has stored its latest roster before an upload to the job. It refuses a job of an earlier format that is close to any cohort which these IDs allow.
The evidence is the roster file's time, which a copy or a later roster only raises, so an error causes a refusal that the commit ends.

With 18 sites, 6 hubs and coordinators of 0.5.0, all 18 refused the second count. With the member added before the first count, it ran with all 19.

**Cost.** Between a site's upgrade and the commit, such a site also refuses an equal cohort if a member was added before the earlier job, and its roster file was written again after it. The message names the commit. The site's own ledger has one more field, `first_unproven_id`.

**Tests.** `tests/hospital/test_earlier_cohorts.py`, `test_change_of_the_roster_changes_the_cohort_of_the_next_job` and `test_default_cohort_of_an_earlier_release_has_every_id_until_the_upgrade`.
