# Check of the dashboard's tokens and figures, repeated starts, authority changes and Flower servers

By a model that did not write the change, on real processes.

## Found

All are fixed. The same model wrote those fixes, and [another has checked them](check-of-revoked-tokens-and-repeated-starts.md), with the cases that remained.

| Bug | Entry |
|---|---|
| `authority replace --discard-changes` and an old copy of the authority left the shared token valid. `up` printed a revoked one | [Dashboard access](../bugs/removed-operator-kept-the-dashboard.md) |
| Ctrl-C between the leader's reply and the output still started a second job | [Repeated start](../bugs/repeated-start-spent-a-second-budget.md) |
| After an offline rotation, `certificate renew` failed if the clock had been ahead, and all rounds stopped if it had been 400 days behind | [Authority changes](../bugs/authority-changes-without-checks.md) |
| A `ServerApp` that numbers its directories overwrote an earlier run | [Flower apps](../bugs/ordinary-flower-apps-failed.md) |

## Held

- Revoked tokens stay refused after a rotation, a replacement, a merge of two copies and a restore. The manual's steps work with coordinators of 0.5.0, and after the commit. Prometheus scrapes with a read-only operator's personal token.
- A repeated start made one job after SIGINT, SIGTERM, SIGKILL and the leader's death, and for a queued job. So did a count and an evaluation at a leader of 0.5.0.
- No site command, run by root on another user's bundle, left a file of root.
- In Chromium, key shares, cohorts, refusals, the trunk's limit, an evaluation's tiles, the shown job, the focus and the reports' width were right.

## Verdicts on changed tests

| Test | Verdict |
|---|---|
| `test_succession_checks.py`, `test_key_ages.py` | Stricter: each demands one outcome where it allowed two. The renewal's test skipped the local bundles, which hid a bug |
| `test_repeated_start.py`, `test_removed_operator.py`, `test_job_selection.py` | Each former assertion remains, among more cases |
| `test_alerts_for_long_intervals.py` | Stricter: it also demands the page in three cases |
| `tests/simulation/test_inherited_lateness.py` | As strict as the test of the state machine, and it reads the status. Both cases with a gap fail without the replay |
| `test_flower_server.py` | As strict: an exclusive file proves the single run. The nested option's test is in `test_jobs.py` |
| The route pattern in `test_dashboard.py` | Needed, since the page now names its job in the query. No assertion has changed |
