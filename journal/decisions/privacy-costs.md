# One account of privacy cost

## Problem

In 0.4.0, what a job had cost was kept in seven places: the model (eight fields), the signed statement, the log, the ledger (five maps),
the hospital's memory, the leader's sessions, and a placeholder job that only carried costs. Each job's statement repeated the costs of all
earlier ones, so a start was a compare-and-swap on its predecessor, and no job could run beside another. Called as concurrent jobs would call it,
that code gave:

| Experiment | Alone or in sequence | Interleaved, 0.4.0 | Interleaved, now |
|---|---|---|---|
| Budget spent after 150 of 600 rounds | 26% | 45% with two jobs, 69% with four | as alone |
| Of twelve jobs of epsilon 8 under a lifetime epsilon of 32 | eight finish | one finishes, and eleven stop at 70% | eight finish, and four never start |
| Cost of 30 retries on one version, in rounds | 5.2 | 29.3, while the model recorded 6 | at most 6 |

After a forced recovery, the leader rebuilt the costs of lost rounds from hospitals' unsigned reports, so that the job could resume. That needed a wait
for 28 of 40 hospitals and a rule against one lying report. It still charged crashed sites' reservations to everyone, gave a center of noise, and forgot a
discarded job without privacy. A site that enrolled again with the same patients started at a lifetime epsilon of 0.

## Design

Commit 8a6d573 has the core; its parent has the rejected reconstruction.

- **The log folds `PrivacyCosts`** (`protocol/costs.py`) from `RoundClosed.cost` and the list. A job is open, closed, or lost to a recovery.
- **Each session starts with the site's part of that**, plus any upload that the leader holds and can still list. The ledger takes the maximum.
- **The model holds a copy of its job's costs**, from each saved round and job change, for its schedule and for readers without the log. No ledger reads it.
- **A site admits a job at its first computation**, so a refused or unapproved job reserves nothing. One write stores the admission and any close that made room for it.
- **A forced recovery or an upgrade stops the job.** The work continues in a new job from the last model.
- **All of a site's state is per job**: the account, the count of retries, and the record of its patients' splits.
- **The ledger has three copies**: in `data/`, the bundle and the data set. All merge by the same maximum.

## Options

**What a closed round costs.**

1. *Its cost at full weight.* The first design. The statistic round leaves training slightly less than full weight, so the log would reach the budget early, and a site
   that reconnects would have no weight for the last rounds. Dropped before it was built.
2. *A cost per participant in the entry.* Exact, but 9 bytes per hospital in an entry that every holder receives.
3. *A maximum and a share of the hospital's remainder (chosen).* This is the rule that hospitals follow, in three numbers. Without faults, the log equals the ledger.

**The model's figure.** At first the model advanced its own `spent_costs` by the count of closed rounds, which I expected to equal the log's. It did not: in a
cluster test, the status showed epsilon 0.781969 and the history 0.781971. Only an in-process simulation, which has no log, still counts that way.

**Costs of earlier jobs that a leader reports.** They used to be signed with the next job, although the operator took them from the leader.

1. *Keep every signed statement in the log's state.* It authenticates the budget but not the cost, and adds certificates to every segment header.
2. *Count them only while the leader claims them.* A leader could then take back what an empty disk has already restored.
3. *They only rise, and the administrator can drop them (chosen).* See the last row of the table below.

**The bundle's copy.** With admissions only, lying coordinators could replay an open job at a site that has lost `data/`. Costs rounded up to a sixteenth of the budget
would save writes, but could take the weight of a job's last rounds. So it is a full mirror: a second durable write per reservation, on the training thread.

**A data set that another ledger has covered.** A marker and a refusal need a command to carry the ledger over, and have no answer if that ledger is lost.
The marker is therefore a copy of the ledger, and a new bundle takes it over by itself. A data set that cannot be written is refused, since a warning would leave the leak.

**Rehearsals share one data set.** Equal paths in the federation file prove nothing, since real sites may use the same path on their own machines.
"The other hospital is still in the roster" would exempt a site that enrols again before its removal. The rule is that both were enrolled before either used the data set.

**A discarded job.** `JobChanged` with an empty digest leaves the log without a model. It replaces the placeholder job and the operator's second step of signing it.

## Why no guarantee weakens

*The log bounds what is revealed.* An upload stays masked unless its round's list is committed, so only closed rounds count. Let r be what a site has revealed,
o its ledger, and l the log's cost, with r <= o and r <= l. The next upload reveals at most c(o) <= c(r), since the cost c falls with what is spent. As x + c(x) rises
with x, r + c(r) <= l + c(l). The leader computes c from a model that is no older than the site's, whose share of the remainder is no smaller.
The attempts at the statistic round count once, because holders unmask at most one of them.
`test_log_bounds_what_closed_rounds_reveal_whatever_the_site_misses_or_forgets` checks this under random losses.

| Guarantee | 0.4.0 | Now |
|---|---|---|
| A current ledger holds the job's and the lifetime budget against any coordinator | Charged before each upload | The same code, and the reservation only refuses earlier |
| A lost or old ledger is restored by honest coordinators | From the model, which also charged skipped round IDs | From the closed rounds and the pending uploads. Unclosed uploads are no longer restored; they reveal nothing |
| Lost or old `data/`, lying coordinators | The budget could be spent again | The bundle's copy holds it |
| All copies lost, coordinators that turn dishonest later | The current statement still showed the earlier jobs' costs, unless they replayed an earlier job | They can report none. **This protection is gone.** The threat model promised nothing here, and it now takes the loss of three copies instead of one |
| Rounds that a recovery loses | Other hospitals' unsigned reports | The site's own charges if one process made them all, or else the signed budget, which bounds any number of rounds |
| A recovery loses a whole job, and a site loses all three copies | Other hospitals' reports charged every site | **Nothing charges that site**, unless the remaining log lists it. The threat model says so |
| Coordinators cannot spend a lifetime budget by a false claim | The claim counted while the model held it | It counts until `padsum site confirm-ledger`. That is availability, which was never promised against them |

So the stated guarantees hold, and two unstated ones now rest on the bundle and the data set in place of other parties. The author made this argument, and [another model checked it](privacy-check-0.5.md#the-ledgers-weakenings).

## Cost

Live source fell by 298 lines with the core, and the readers of earlier formats gained 130. Folding a round takes 22 µs with 40 hospitals and 0.44 ms with 1,000
(process time of 500 rounds after 100 jobs, one run on a busy 32-core machine). After 100 jobs the log's state has 146 KB or 3.5 MB of costs, and a session's start 8 KB.

A recovery costs a restarted site at most one job's budget, of the 8.6 that a lifetime epsilon of 32 covers, even if no round was lost. The continued model has the epsilon of two jobs.

## Left for later

- A budget per patient can add each job's imports to `JobAccount`. It now [does](patient-budgets.md).
- A new job closes all open ones in the fold, and a site reports its remaining budget without other jobs' reservations. Both assume one job at a time.
