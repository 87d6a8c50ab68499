# Check of revoked tokens, repeated starts, wrong clocks and a ServerApp's directories

By a model that did not write the change, on real processes. The same model wrote the three fixes, and no other has checked them.

| Case | Result |
|---|---|
| An interrupted `api.start_job`, in a notebook or during the record's deletion | A second job. [Fixed](../bugs/repeated-start-spent-a-second-budget.md) |
| A personal token that a removed coordinator has received | Still valid. [Fixed](../bugs/removed-operator-kept-the-dashboard.md) |
| A `ServerApp` with a fixed directory | A dry run overwrote an earlier run. [Fixed](../bugs/ordinary-flower-apps-failed.md) for a new job |
| A trunk that only keeps hospitals out of rounds | Not named. [Open](../bugs/trunk-shown-as-limiting.md) |
| A coordinator that returns with a bundle from before a token's revocation | It refused all 244 requests, in each of two runs. The [earlier check](check-of-dashboard-access-and-operators-commands.md) saw it accept the token for under a second. No bug: the threat model says that it serves a revoked operator until it gets the roster |
| An offline rotation with a clock 2 days ahead, or 400 days behind | Rounds went on, and `certificate renew` installed the rotation. If the clock stays ahead during `member publish`, that bundle cannot connect until the renewal, which repairs it |
| Numbered directories, `--discard-changes`, and Ctrl-C after the reply | Held |

`up` and an old copy of the authority were checked only through their tests.

## Verdict on changed tests

The two tests in `test_succession_checks.py` keep their cases and assertions, and add a clock that is behind. They are stricter.
