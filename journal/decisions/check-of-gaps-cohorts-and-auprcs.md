# Check of the record's gaps, the earlier cohorts and the shown AUPRCs

A model that had written none of the four fixes checked them. The clusters were real processes on 3 cores.

## [A gap after only shares](../bugs/restored-record-looked-complete.md): it holds

With 14 sites, 6 hubs, an aggregator and two running jobs, no site had a gap after any of these steps:

1. Half the sites and one coordinator on 0.5.0, and twice a SIGKILL of the leader and two sites.
2. The upgrade, the commit while the jobs ran, and twice a SIGKILL of the leader and three sites, once with the aggregator.
3. A member's removal, backups, a coordinator's empty disk, a restore of all three, and a recovery that gave up 12 rounds.

A hub outside the cohort, restored without its record's copy, then had one gap, also after a further restart. `verify` found no violation.
In a second cluster it had its gap after 310 rounds, a prune up to round 200, and a new disk for each coordinator in turn.

The manual said that it suffices that "the coordinators have received" a later message. A new leader knows only what its log has, so the sentence now says that. The lost message of a replaced leader was not reproduced.

## [Earlier cohorts](../bugs/roster-change-hid-cohort-difference.md): it holds, after one fix

0.5.0 added a 14th member, ran a count without privacy, started a second job without privacy, and changed the roster again. Then the sites were upgraded.

| Step | Result |
|---|---|
| The running job | Went on, and no site refused it |
| A count on the same cohort before the commit | The 7 earlier sites that are no hubs refused, as documented. The command stopped it and named the commit. |
| The same count after the commit | All 14 sites |
| A return to 0.5.0 before the commit | **The site exited** with "unknown field `first_unproven_id`" |

That field is now [beside the ledger](../bugs/job-update-made-ledger-unreadable.md). In a second run all 14 sites returned to 0.5.0 and ran a count. Upgraded again, the same 7 refused until the commit.

The former expected failure asked for a cohort that such a site cannot know. Its replacement asserts the refusal, which is what prevents the leak, and three admissions, so it is as strict.

## [AUPRCs](../bugs/auprc-missed-its-interval.md): it holds

1,265 reports had new seeds and ten distributions, six of them new: weak, wider or narrower positives, wrong labels, exponential and rounded scores. The true values came from 200,000 exact scores. The sums were simulated.

| Intervals | Number | Coverage | Lowest, of the cases with over 80 reports |
|---|---|---|---|
| Shown AUPRCs | 1,197 | 0.991 | 0.976 |
| All reliability bins | 6,052 | 0.986 | 0.966 |
| Shown reliability bins | 4,252 | 0.981 | 0.946 of 446 |

So the choice of the bins by their width costs up to 0.025 of coverage, for narrow positives under the noise of 14 labels, and leaves it at about 0.95. It stays. A first guess of a fault for exponential scores, with 5 of 7, ended at 0.976 of 164.

At the default prevalence of 0.5 the rule showed an AUPRC for 12 and 40 sites, with 20 or 150 patients each for one label, and 150 for 14 labels. In the three cases that it hid, the intervals were 0.47 to 0.65 wide, also for a very strong model.

The former expected failure passed only because no AUPRC was shown. It now asserts that. A second test has the same seeds at a prevalence of 0.22, where all are shown and 19 of 20 hold; with the former lowest weight, 18 do.

## [False reports](../bugs/false-report-hid-a-lost-update.md): it holds

Two updates, to epsilon 6 and 4, each reached one hospital before all coordinators were restored and the operator's record was deleted. `recover` and `job resume` named both, and left the printed command unchanged. No hospital lied in that run.
