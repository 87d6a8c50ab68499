# The status named a shortage while the devices' links were starting

**Found by** independent checks of [the verdict](../decisions/health-verdict.md) and of [the trunks](../decisions/check-of-trunk-turns-and-locks.md), by models.

**How it showed.** For up to 12 s after a start on standard devices, the verdict was critical, with a key shortage and links that "generate no key".

**Cause.** A buffered link reports no rate at first, and then [a lower bound](lower-bounds-of-rates-refused-jobs.md). The status took both as measurements.

**Fix.** Until those rates have settled, the job waits "for the devices' rates", and no link is called dead. A real fault at a start is named up to 10 s later.

**Not shown.** The second check also saw that text in single samples near a trunk's limit, on overloaded cores. Six runs of graph jobs on a drained trunk, sampled about every 2 s, never showed it.
By reading, a link has no rate while its peer is silent for 6 s, or while a draw or its receipt is overdue. The text is then right that the link supplies no key.

**Tests.** `tests/coordinator/monitoring/test_starting_links.py`.
