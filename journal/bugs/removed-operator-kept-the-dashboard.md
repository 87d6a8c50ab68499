# A removed operator still read the dashboard

**Found** by a review of the project's admitted limits, by a model. After `member remove`, the operator's `dashboard.token` still opened the dashboard,
`/health` and `/metrics` at all coordinators, with the jobs from after the removal.

**Cause.** All operators and coordinators shared one token, which no command changed.

**Fix.** The roster that revokes such a key also revokes the shared token, and the other operators [sign personal ones](../decisions/dashboard-tokens.md).

**Cost.** Prometheus needs a new token once. A request with a personal token costs two signature checks.

**Test.** `tests/dashboard/test_removed_operator.py`.
