# A Flower client's patients spent two budgets

**Found by** an independent test of the clients, by a model. In a job of epsilon 8 whose Flower client had `predict`, a fifth of the patients reached 11.4, and the statuses showed 7.8.

**Cause.** Each split has the whole budget, because splits have disjoint patients. A Flower client reads its own data and cannot know the splits, so it also trains on the validation and test patients.

**Fix.** In a Flower job with a data set, each upload has a weight of sqrt(1/2), and is charged as before. A patient then spends half of the train split's charge and half of another's, which is at most the higher one.
That is what ledgers, statuses and the lifetime budget count. The same run on real processes now gives 7.44, measured from the uploads, with statuses of 7.8.

| Option | Why not |
|---|---|
| Charge all rounds to one split | The weight of a repeated test round follows from what the test split alone has spent. |
| A smaller budget per split, and a sum in each reader | Ledgers and `earlier_costs` do not know an earlier job's trainer. |
| Full weight while a job has no evaluations | An update can turn them on. |
| Tell the client the splits | It runs unmodified, and a data set has no patient IDs. |

These were reasoned, not built.

**Earlier releases.** Their uploads had full weight, so such a job has used up its budget when it is half done. The signed statement now marks a job that has had the lower weight from its start. Hospitals refuse any other, and its
status and their ledgers show the sum.

An independent test of this fix, by a model, exceeded the lifetime epsilon after such a job: the next job's `earlier_costs` had each split alone,
which was all that a site saw if it upgraded later or lost its ledger. They now have the sums, as do the bounds per hospital.

Neither a ledger nor `earlier_costs` names the trainer of a job that another had followed before the upgrade, or that a recovery has lost. A site's stored model does, so its first start now adds that job's splits.
After two such jobs of 0.3.0 on real processes, the lifetime epsilon is the expected 17.5 instead of 14.8, also with a deleted ledger. The way back drops the mark that a job was examined,
so a second upgrade may overstate an unfinished job, by at most half of its budget.

**What remained:** a site that has no model of that job, because it has lost `data/` or ran it under 0.1.0. It has the same state as after a job of another trainer. Adding the splits of every
earlier job would nearly double the spent cost of federations that never ran Flower, and stop their running jobs. An operator's command could sign the sums from the coordinators' archive, unless a prune by 0.2.0 has removed
the model; that was not built. The upgrade steps say how to allow for it.

**Cost.** Training and statistics have 1.4 times the noise relative to their signal, and training takes steps 0.71 times as long. With `backbone = "none"` nothing changes.

**Tests.** `tests/learning/privacy/test_overlapping_splits.py`, `tests/hospital/test_additive_jobs.py`.

The remaining case is now [a documented limit](../../docs/upgrading.md#what-jobs-of-030-or-earlier-may-have-left).
