# A check of the fixes to recoveries, and of the later ones to the budgets

By a model that did not write the change, on real processes. Each trial ran once.

## Found or repeated, and fixed

- [An old bundle that returns late](../bugs/late-old-bundle-had-no-budget-to-count.md), for queued jobs.
- [A site's default job](../bugs/site-commands-took-earlier-job.md), and [the epsilon of a continuation](../bugs/continuation-hid-lost-epsilon.md).
- [An installed module that extends the search path](../bugs/installed-plug-in-was-refused.md), and [permuted pseudonyms](../bugs/permuted-pseudonyms-passed-with-new-backbone.md). Both were shown by tests only.

## What held

| Trial | Result |
|---|---|
| A queued job is stopped while all sites are down. They return, and are killed before the recovery | It ends without a cost, and the next job runs |
| A lost update of a job that all sites have approved, with restarts and two recoveries from one backup | It ends both times. The second also ends the job that ran in between |
| A lost stop or update, with eight of eleven sites on 0.5.0 | It ends |
| The same with coordinators of 0.5.0 | It starts, every site refuses it, and it holds its slot until an operator stops it |
| `verify` in plain use, and after a killed site and a recovery | P2 and P4 held. On a running federation, they were once incomplete for the newest round, as were P1 and P6 |
| The original scripts for a discarded or rolled-back job, the advice on `.replaced`, a removed participant, a return from a spare, and two rehearsals | None shows its bug |

A site that has refused a job and restarted, or that first starts after the recovery, counts that job's whole budget without any upload. It cannot be told from an old bundle,
and `site confirm-ledger` cleared it. `recover` and the manual said that only sites that had joined would, and are corrected.

## Left open, each with an expected failure

| Fault | Why it was not fixed |
|---|---|
| A late hospital misses the job of a rehearsal in which under ten share its data set | A spare bundle finds the same files, and would spend its patients' budget twice. 0.5.0 let both join. Only [a declaration](shared-data-sets.md) could tell them apart |
| Permuted pseudonyms with a new backbone, without a digest of the pixels | Nothing links the two imports |
| A late old bundle, and a started job without a logged round | It needs a log entry that changes existing costs |

## Changed tests

| Test | Verdict |
|---|---|
| `test_export_advice_covers_a_hospital_that_misses_the_recovery` | Right, and as strict. It asserted the wrong advice, and the new advice exported the later model on real processes |
| The mocks in `tests/released/test_privacy_costs.py` have `is_finished=False` and no witnessed job | As strict. A mock's missing attribute is true, and no assertion has changed |
| `JobLog.save_round` sets `is_last` | Stricter. The leader sets it by the same rule, and no job of this log could finish before |
