# A removed operator still read the dashboard

**Found** by a review of the project's admitted limits, by a model. After `member remove`, the operator's `dashboard.token` still opened the dashboard,
`/health` and `/metrics` at all coordinators, with the jobs from after the removal.

**Cause.** All operators and coordinators shared one token, which no command changed.

**Fix.** The roster that revokes such a key also revokes the shared token, and the other operators [sign personal ones](../decisions/dashboard-tokens.md).

An independent test of that fix, by a model, found three gaps on real processes:

| How it showed | Cause | Fix |
|---|---|---|
| After a thief's removal of an operator, `authority replace --discard-changes` made the shared token valid again | It discarded that revocation, and revoked only the operator's token, which was personal by then | It revokes every shared token in the directory. An operator's bundle keeps its former one, since that bundle may be all that is left |
| A copy of the authority from before a change of the token by hand revoked only its outdated one | It read only `authority/` | The same list |
| `up` printed a revoked token after `authority replace` or an offline removal | It opens no client, which would have written the personal one | It updates the bundle first |

A second test, by a model, removed a coordinator: the personal token that it had received still opened the other two. The token depended only on the operator's key.
It now also signs the number of revoked etcd certificates, and is refused below the roster's. A higher number is valid, so that an operator with an older roster keeps its token.

**Cost.** Prometheus needs a new token once, and after each revocation of a coordinator. A request with a personal token costs two signature checks.

**Test.** `tests/dashboard/test_removed_operator.py`.
