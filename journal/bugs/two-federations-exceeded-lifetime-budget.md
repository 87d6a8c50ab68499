# Two federations each spent a site's lifetime budget, and ended each other's jobs

**Found by** two independent tests, by models. A site with two daemons on one data set reached an epsilon of 11.85 under a limit of 9. And after
the second daemon had started, the first one refused its running job at the next import, for good after `site confirm-ledger`.

**Cause.** The other ledgers were read only when a data set was loaded. The second federation's log lacks the first one's job, so its ledger marked
that job as ended, and the merge took the later state.

**Fix.** A daemon reads the other ledgers before an admission, after it has written its own, and every 2 s. Another federation's account never changes
an open one, and `confirm-ledger` leaves a job alone that is open elsewhere. See [the decision](../decisions/shared-data-sets.md).

**A further fault on the way.** `may_exceed` was true for any new selection, even of a job that already counted for everybody. With periodic reads, two daemons would have
made each other select anew for ever.

**Tests.** Three in `tests/hospital/test_ledger_copies.py`, from `test_running_daemons_of_two_federations_share_the_lifetime_budget` on.
`tests/simulation/site_records.py` finds the first bug in 6 of 8 seeds on 0.5.0.
