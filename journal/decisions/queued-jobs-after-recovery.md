# Queued jobs after a recovery

A restored log can have a job as queued that [has run since](../bugs/queued-job-runs-again-after-recovery.md). Only the hospitals know,
and `padsum recover` must also work while they are offline.

| Option | Result |
|---|---|
| End all queued jobs | Safe, but breaks the promise that the queue survives. Up to 959 jobs would need a new start and new approvals, and would show their whole budget |
| End those that hospitals have shown before `recover` | Misses every hospital that connects later |
| Start at once, and end the job when a hospital objects | The job can spend its budget twice first, and its costs are "open" by then, which no existing entry can change to "lost" |
| Wait until the silent hospitals are too few to have run it | Chosen |

## The rule

A job is in doubt while it is queued and its version is that of the forced recovery. So the log needs no new field, but an update would erase
the doubt, and is refused until the doubt is resolved.

- It **has run** if a hospital has a model version of it (`Witness.job_ids`) or an account (`BudgetReport.lost_budgets`). A queued job creates neither.
  The accounts matter because a site that has lost `data/` still refuses the job by its ledger's copy. Sites of 0.5.0 report only the versions.
- It **has not run** once `max(n - m + 1, min(m, n))` of its `n` members are connected without such evidence, where `m` is `min_participants`.
  The first term meets every possible round. The first draft had only that one: with 12 members it is 2, and the 10 silent ones could have
  admitted the job without a round, and would then refuse it for good. The second term leaves enough members that will not.
  In the first term, `n` [includes the removed hospitals](../bugs/removed-hospital-lets-queued-job-run-again.md). The job never awaits more than all members.
- Otherwise it **may have run**. The status shows its whole budget as a bound, and an operator's stop marks its costs as lost.

Later jobs wait behind it. If they could pass, the order of the hospitals' reconnection would reorder the queue.

The mark is a `CostsMigrated` entry, which adds costs only for a job that has none. Coordinators and hospitals of 0.5.0 apply it correctly,
so the fix needs no new cluster version. A change of `LogRecovered`'s transition would have changed the state of stored logs.
A crash between the mark and the stop leaves a queued job with costs, which counts as having run.

## Updates and stops

A queued job can also [have been updated or stopped](../bugs/withdrawn-queued-job-runs-after-recovery.md) in the lost entries, without any round.

| Option | Result |
|---|---|
| The sites only refuse the earlier revision | Safe at each site that has seen the change, but the job starts, holds a slot, and trains at the others if they are enough |
| A site reports a conflict once the new leader has offered the job | The leader counts the site's first report, which precedes the offer, and so starts the job first |
| Report it in `lost_budgets` | A job that was updated before the backup would count as having run. Any marker for a stop would overload the revision or the budget |
| Sites return the later signed statement, and the leader applies it | Keeps the job, but needs stored statements at every site and a new message, and does nothing for a stop |
| A site reports the highest offered revision, or the stop, and the leader compares | Chosen |

`BudgetReport.offered_revisions` is advisory: a leader of 0.5.0 skips it, and the site still refuses. The job ends only after the wait above, so that
its costs are "closed" if it has not run. That wait also meets any `min_participants` hospitals that have seen the change.

## Limits

- A change that no answering hospital has received is in no remaining file, so nothing can detect it. A hospital that is absent from a job's submission
  until after its stop in the queue is never offered that job.
- One faulty hospital can end the jobs that were queued at a recovery. It cannot end any other.
- The wait proves nothing if each participant that answers has lost its model versions and all copies of its ledger.
- Before cluster version 2, a site whose ledger copies all precede its joining [counts nothing](../bugs/old-bundle-forgets-a-queued-job.md) for lost rounds.
