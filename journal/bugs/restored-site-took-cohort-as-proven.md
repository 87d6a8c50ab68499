# A restored site took an earlier job's cohort as proven

**Found** by a model's [independent test of the ledger's added fields](../decisions/check-of-the-added-fields.md).

**Symptom.** 18 sites with 6 hubs ran a count without privacy under 0.5.0, and a member was added. The sites were upgraded, the coordinators not. Half of the bundles were then restored from before the upgrade, and the others lost both `.added` files.
Only the hubs refused a second count, which ran with 13 sites. [Every site should refuse it](roster-change-hid-cohort-difference.md).

**Cause.** A data set's copy had the account's `cohort_ids`, but not `first_unproven_id`, which says that some of them are a guess. The mark is computed only for an account without `cohort_ids`, so it never came back.

**Fix.** That copy has an `.added` file too, with only this field, which is written first. A site reads it for its own copy. In the same trial, all 18 sites refused.

| Other option | Why not |
|---|---|
| Omit an unproven cohort from the copy | A site with a newer bundle would assume every ID so far, also those added since its upgrade |
| Copy only the proven IDs | A site would refuse an equal cohort for good, also after the commit |

**Cost.** One small write per data set, only at a site that has such a job. A damaged file stops the start, as a damaged copy does.

**Open.** The mark is lost if all `.added` files are deleted and a ledger is kept. From the coordinators' upgrade on, the leader checks the cohorts too.
The README lists it as a known issue, and the expected failure is `test_site_that_has_lost_all_added_files_refuses_if_a_member_may_have_been_added`.
Computing the mark at each start was considered and not built: a ledger does not say which cohorts were guessed, so a site could also refuse after a job whose cohort it had recorded exactly.

**Test.** `test_copy_in_the_data_set_keeps_the_members_that_may_have_been_added`.
