# A retired coordinator's token still opened the dashboard

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After `padsum resize-coordinators DIR 3` had reported the keys of coordinators 3 and 4 as revoked, the `dashboard.token` in their bundles
got status 200 from all three remaining dashboards. After `member replace-key` of the same coordinator it got 401.

**Cause.** `retire_coordinators` is the third caller of `revoke_member` that revokes a coordinator, and only the other two also revoked the shared token.
Personal tokens did end, through the revoked etcd certificates, but the command did not say so.

**Fix.** The retirement revokes the shared token too, and prints the same notice as `member remove`. Prometheus therefore needs a new token after a shrinking.
For a retirement before the commit of cluster version 2, the manual advises a repeated `member remove`, which failed with "not in roster". It now accepts a retired coordinator.

**Test.** `tests/operations/test_retired_coordinators.py`.
