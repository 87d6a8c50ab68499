# Tests that were loosened after a failure

**Found** by a design review of 0.5.0 and by [a check of later fixes](../decisions/check-of-site-decisions.md), both by models that had not written the changes.

**Cause.** Each of these tests had failed once, and was changed instead of the product. Some were added and loosened within one checked range of commits, so no comparison showed it.

| Test | It had come to accept | Now | Result |
|---|---|---|---|
| The recovery property (`tests/simulation/recovery.py`) | A second `padsum recover` under wrong clocks | One must suffice, as at first | The two seeds that had failed no longer draw a recovery. 18 seeds with only forced and interrupted recoveries pass, with 12 committed ones, since [the fix](clock-ahead-cost-second-recovery.md) |
| `test_plugin_failures.py` | Any behaviour of the default `max_active_rounds`, since it set 1 | Both 1, with exact round counts, and the default. The first round after a start or resumption detects the failure, only rounds that were active with it follow, and the cost is bounded by their number | Passes. Its rounds are short beside `training_s`, so they seldom overlap |
| The traffic script's first wait | A job that saves no round at the start | Every job saves one within 180 s | Passes |
| Its exits | Any with `RestartRequestedError` in the log's tail | One per coordinator and `padsum restart`, during that command, or within 180 s after a failed one | Passes |
| Its ledgers | No charge for a repeat of the feature statistic | The repeating job owes the first sum's cost, or its own bound if that is lower | `test_repeated_statistic.py` has the case that passed before |
| Every test with daemons in other processes | An exception that [ends at its job](../decisions/job-error-boundaries.md) | "a job's work has failed" in a log fails the test, or for a shared cluster its module, unless the test uses `job_boundaries`. It also fails the traffic script | `tests/test_daemon_logs.py` |

The other modes of the simulation still repeat `padsum recover` under wrong clocks. The recovery property does not, so a new seed can meet the [proved limit](../../docs/replication-proofs.md#a-forced-recovery): a restart of a majority after the recovery.

## Two tolerances of the black-box history checker

That checker is no part of the source tree. Neither tolerance hid a fault of today's code.

| Tolerance | Without it | Why |
|---|---|---|
| A site may store models for 1 s after `site refuse` | No violation | A site now rereads its decisions before it keeps a model |
| A site may charge 3% less for lost rounds than their logged cost | 15 accounts were up to 0.11% lower, in one run with five recoveries | The log's cost is an upper bound. It spreads the remaining budget over the rounds that are left when a round closes. A site spreads it over those of the plan's version, which with overlap are one or two more, and scales its values down to that cost |

The first guess was that a site is charged for an upload that no list has; but that only raises its charge. The checker now computes the cost from the plan's version, to 1e-6, and those 15 charges equal it.
It detects a planted charge that is 0.01% short, a model from 1 ms after a refusal, and a link that delivers 5% more key than it can have.
`tests/traffic` measures the other half: each ledger covers the weight and the noise that the quantizer has used.
