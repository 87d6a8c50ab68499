# One site's crashes spent every hospital's budget

Since 0.5.0, [the log holds the costs, and a recovery ends the job](../decisions/privacy-costs.md).

**Found by** an independent test of the budget fixes, by a model. In a job that began after a recovery, one site crashed ten times without an upload. `padsum job pause` then raised everybody's epsilon from 3.51 to 6.07.

**Cause.** A crash forfeits a reservation, and the site reports that as cost. The leader ignored reports on the current job once a round was saved after the recovery, but job commands did not.

**Fix.** `add_lost_costs` applies that rule for every caller. A model of an earlier format still takes the reports until it is converted, since the leader commits none for it.
The refusal of `job resume` also advised `--weights`, and now names `--initial-model`.

The reports still counted once the next job had started, if two sites made them: on real processes, a job of cost 0.155 became 0.197 for everybody. The leader now records in the model which jobs
have started since the last forced recovery, and ignores reports on those. The record names that recovery's term, because a later one may return to a log that lacks such a job's last rounds.

**What remains.** In a job that began before the recovery, forfeited reservations count for all until a round is saved, and after the job's end if two sites report them. That overstates the cost, by at most the job's budget.
No fix is possible: a write cannot be atomic with a send, so a crash before an upload and one after it leave the same ledger, and the log that could tell them apart is lost. Ignoring the reservation could understate the cost.

**Cost.** `job resume` already awaits the witnesses of the lost rounds. The model has one optional field, which only a federation with a forced recovery stores.

**Tests.** `test_forfeited_reservations_are_not_lost_costs_once_rounds_are_saved_again`, the test after it, and the expected failure after that.
