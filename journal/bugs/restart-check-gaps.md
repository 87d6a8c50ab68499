# The check before a restart passed a bundle that could not start

**Found by** an independent test of the monitoring, by a model. With a short or missing `dashboard.token`, or a
`dashboard_address` on a busy port, `padsum restart` stopped a healthy coordinator.

**Cause.** `doctor` never read the token. It only warns about a busy port, which may be the daemon's own.

**Fix.** `doctor` and `--check` load the token, and `doctor` reads a hospital's privacy ledger, which had the same gap.
The running coordinator, which knows its own ports, refuses a restart if
a changed port is in use.

**Tests.** `tests/operations/test_doctor.py`.
