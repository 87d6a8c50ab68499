# The status named a shortage while the devices' links were starting

**Found by** independent checks of [the verdict](../decisions/health-verdict.md) and of [the trunks](../decisions/check-of-trunk-turns-and-locks.md), by models.

**How it showed.** For up to 12 s after a start on standard devices, the verdict was critical, with a key shortage and links that "generate no key".

**Cause.** A buffered link reports no rate at first, and then [a lower bound](lower-bounds-of-rates-refused-jobs.md). The status took both as measurements.

**Fix.** Until those rates have settled, the job waits "for the devices' rates", and no link is called dead. A real fault at a start is named up to 10 s later.

**The single samples near a trunk's limit are no false report.** They recurred in two runs with 16 hospitals on a drained trunk, while other work overloaded the same four cores. In the second, a patched hospital logged
the reason: each such link held no pad, and its refill or receipt was overdue by `SUPPLY_TIMEOUT_S`, without a failed call. It then counts as failed by design, since a round should not await it.
The same run without the other work had no such link in 100 s. The guess that a drained trunk looks dead was wrong again: no pool counted as empty. The status does not tell an overdue delivery from a link without a rate.

**Tests.** `tests/coordinator/monitoring/test_starting_links.py`.
