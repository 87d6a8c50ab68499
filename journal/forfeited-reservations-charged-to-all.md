# One site's crashes spent every hospital's budget

**Found by** an independent test of the budget fixes, by a model. In a job that began after a recovery, one site crashed ten times without an upload. `padsum job pause` then raised everybody's epsilon from 3.51 to 6.07.

**Cause.** A crash forfeits a reservation, and the site reports that as cost. The leader ignored reports on the current job once a round was saved after the recovery, but job commands did not.

**Fix.** `add_lost_costs` applies that rule for every caller. A model of an earlier format still takes the reports until it is converted, since the leader commits none for it.
The refusal of `job resume` also advised `--weights`, and now names `--initial-model`.

**What remains.** Forfeited reservations still count for all between a recovery and the next saved round, and for an earlier job if two sites report them. That overstates the cost, by at most the job's budget.
After a crash, a ledger cannot tell whether a reservation was uploaded in a lost round, so ignoring it could understate the cost. Exempting earlier jobs that began after the recovery needs a new field in the log's state, and was not built.

**Cost.** None: `job resume` already awaits the witnesses of the lost rounds.

**Tests.** `test_forfeited_reservations_are_not_lost_costs_once_rounds_are_saved_again`, and the expected failure after it.
