# Check of the archived costs, the recovery's round IDs, lost updates and large starts

A model that had not written these changes ran them on real processes: 3 coordinators and 11 hospitals.

## Runs

| Change | Trial | Result |
|---|---|---|
| Archived costs | 0.5.0 ran 100 jobs. One site lost all copies of its ledger after each step: one coordinator still on 0.5.0; the leader killed between the two archive entries; a prune, an empty replica and a handover to it; an entry damaged at two replicas; a restore; a recovery; a recovery from 0.5.0's backup | No job's cost was missing or lower |
| | The entry damaged at all three | [The status gave no cause](../bugs/unreadable-costs-had-no-cause-in-the-status.md) |
| Round IDs | A first entry dated 51 years back, and two recoveries from one backup, with IDs of 6.7e15. Then rounds, status, history, report, exports, `site sent`, backup, prune, `verify`, MLflow and TensorBoard | Exact, except for [the job list's columns](../bugs/job-list-misaligned-after-recovery.md). MLflow's steps are round counts |
| Lost updates | A running job's, a queued job's, and one that a hospital made up | The first was kept. [The second was not](../bugs/queued-jobs-continuation-hid-lost-epsilon.md), and [the third was](../bugs/one-hospital-set-the-continuations-budget.md) |
| Large starts | A proxy reset each connection to a follower after 700 KB, for about 35 and 110 s | The start completed afterwards, and another job saved rounds throughout |
| | No memory for 48 MB at both followers, then at one | Refused with the cause; then started, and the follower caught up once it had memory |

Not run: the dashboard in a browser, archives of logs before 0.5.0, a discarded job's assumed budget, and the history checker.

## Changed tests

| Test | Verdict |
|---|---|
| `test_state_does_not_grow_with_ended_jobs` | As strict: the same 5%, over windows that cover a whole batch. It needs cluster version 2, as the docs say |
| `test_recovery_exceeds_a_forgotten_one_unless_all_clocks_have_stopped` | Stricter: a gap instead of an inequality |
| The planted bug `recovery_counts_from_its_own_log` | The same mutation, now of both functions |
| The repeated resets in `test_staging.py` | Stricter: 12 resets instead of 4, and no refusal is permitted |
| `test_old_ledger_counts_a_discarded_job_without_a_logged_round`, `test_untrained_model.py`, `tests/support/terms.py` | The same assertions |
| `test_continuation_keeps_a_budget_that_another_operator_has_lowered` | The same assertion, with a mock leader. A cluster test covers the real one |
| `test_only_a_signed_offer_gives_a_lost_job_its_budget` | It failed, since it expected 0 without a signature, which was the bug. The checker changed it: an unsigned offer of epsilon 1 must leave the site's own limit |
| The next build in `test_rolling_upgrade.py` | As strict: it replaces only the intended line |
| Refused messages in `test_rolling_upgrade.py` and `test_mixed_releases.py` | The old assertion was wrong, but the new one is **weaker than its name**: it does not check that the round had timed out, so it also passes if a hospital drops an accepted round early. The audit log has no event for a timeout. The rolling upgrade still permits no abandoned round |

## The limit for clocks behind a forgotten recovery

**The order is unfixable.** Two recoveries from the same disks, with the same clock readings and no node that knows the first, have the same distribution of IDs. So the second is the higher in at most half of the cases.

**A repeated ID cannot be excluded** for the same reason, since IDs are finite. The documented gaps are the largest on average that keep the order for 68 years within 2^53.
That bound is a choice: 63 bits would give 1,024 times the gap, and inexact metrics. The table is right for readings that are more than a second apart. Within one second, *n* rounds overlap with a probability of up to 2*n* / 2^22.

It is a limit, and needs no expected failure. A clock that is more than 68 years after the log's first entry gives IDs above 2^53, which metrics and the dashboard round.
