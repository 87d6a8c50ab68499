# Costs that only a hospital's own ledger had

Since 0.5.0, [the log holds the costs, and a recovery ends the job](../decisions/privacy-costs.md).

**Found by** an independent test of the budget fixes, by a model. Each case needs a lost ledger and one more event.

| Other event | Result | Cause |
|---|---|---|
| An import had [merged the splits](reimport-moves-patients.md); or a copy with the earlier import takes over | Epsilon 8.85 of 8 | The model restores each split by itself. |
| A recovery loses an update that raised epsilon | 11.4 of a lifetime epsilon of 10 | Every cost was clamped to the surviving budget. |
| A recovery loses a job, and the one before is extended | 11.5 | Only `job start` signed the costs of lost jobs. |
| `job start` follows a recovery while the hospitals are down | 11.9 | Summaries omitted every job that the log named. |
| Any recovery | The site showed too low an epsilon until the job resumed | Only an operator's command moved costs into the model. |

**The rule.** Whatever decides a site's cost must be in the log before a round depends on it. What the log cannot confirm, the site does not read.

**Recoveries.** Each ledger also records the federation's cost of every job, and reports any that exceeds the model's. The leader opens no round until it has committed those as `lost_costs`, whoever returns and whenever,
and later jobs inherit them. Before, hospitals reported their own costs. These are no bound: after 500 rounds with dropouts, every ledger is below the log's total although 50 rounds are lost.

- `lost_costs` has no signature. Beyond the signed budgets it counts only while the model claims it, so a lying leader cannot spend a lifetime budget for good. Before, the next job signed it on the leader's word.
- Beyond the current job's budget, two hospitals must agree within a factor of 2.
- Once the job runs again, a late report cannot be told from the new rounds' cost. So `job resume` needs enough hospitals to include two participants of any lost round: 28 of 40. With 12, any round does.

The first version made a cluster test fail once: the status had epsilon 0.9347454, and a later backup 0.9347431. The status still added the latest reports, committed or not, and those ran ahead, because a hospital with budget to spare
counted its own higher cost as the federation's. The status now shows only what is committed, and an upload adds at most the federation's cost of its round.

**Imports.** Nothing is merged any more: a site refuses a job unless it can trace its data set to one that the job has read. The entry that closes a round names each new data set by its random revision, before any unmasking.

| Option | Verdict |
|---|---|
| Store the merge beside the ledger | A copy lacks it too. |
| Merge whenever a ledger is restored | An empty disk would lose its final rounds, and two merges do not cover a patient who moved twice. |
| Compare the import's time with the job's start, as before | A job in the federation file is signed before any import. An old backup has an old import, which need not be the one that was read. |
| Log a hash of the splits | It would depend on the patients. |
| Charge an empty ledger every signed budget | The site would leave the job, and an old disk does not look empty. |

These were reasoned, not built.

**Cost.** A site that replaces its images during a job, or loses both `data/` and its data set, waits for the next job. After a recovery every site is charged for all lost rounds, a large federation resumes only with most of its sites,
and there is one more model in the log. One field each in the model, `RoundClosed`, `Hello` and the manifest, and two each in the log's state, `Welcome` and the ledger.

**What remains.** If the log and all ledgers but one lose a job, nothing can restore it. A recovery also loses the names of imports that only the lost rounds read. [Lying coordinators](spent-budget.md#lying-coordinators) can hide either.

**Tests.** `tests/learning/privacy/test_lost_costs.py`, `test_patients.py`, `tests/protocol/test_closed_lists.py`, `tests/cluster/test_spent_budget.py`.
