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

**Open:** a job that another had followed before the upgrade. Neither a ledger nor `earlier_costs` names its trainer. Adding the splits of every
such job would nearly double the spent cost of federations that never ran Flower, and stop their running jobs. The upgrade steps say how to allow for it.

**Cost.** Training and statistics have 1.4 times the noise relative to their signal, and training takes steps 0.71 times as long. With `backbone = "none"` nothing changes.

**Tests.** `tests/learning/privacy/test_overlapping_splits.py`.
