# A hospital's hung disk was not named, and lost further rounds

**Found by** independent checks of [the witness limits](../decisions/check-of-the-witness-limits.md) and of [the holders' counter](../decisions/check-of-the-holders-counter.md), by models.

**How it showed.** On real processes, one run each:

| Case | Rounds | Status |
|---|---|---|
| The state file hangs for 60 s at two of five hubs, which are outside the cohorts of four jobs | 12 were lost after their lists, each after about 9 s. The first check saw none saved for 65 s, which did not repeat | Late jobs, or healthy. After a loss, critical: "all but 0" hubs are "disconnected, suspended or not reporting". No hub was named |
| One of 13 sites' disks hangs for 40 s, with buffered key | One was lost | Dead links, with the advice to check the fibres, and "missing or corrupt" pads |

**Causes.**

1. A hospital reported only a hung fsync of its record of sent data. A response also awaits the state file, and buffered key awaits the record of key IDs before anything is sent.
2. The status read only a job's own penalties for its cohort, so it never showed one of a hub outside it.
3. After a lost round, the next plan needs new stock reports. Until the hubs' had arrived, they counted as missing for good.

**Fix.** A write of the state that has taken 10 s is reported as the holder's problem, so all jobs leave that hospital out until it returns. A write of key IDs that has taken 10 s is a `storage` problem of its links,
which the verdict then no longer calls dead. The status names holders outside a cohort, and advises no longer timeout for a failed disk. The wait for the hubs' reports is no shortage until they are overdue.
Both reports use existing fields, which 0.5.0 accepts.

On real processes, the first case then lost only the four rounds that were active, and named both hubs. With three hung hubs, the status was critical and named them. The second case lost no round, and named the disk.

A first version timed the writes in `SeenKeyIds`, which the simulation replaces. Timing them at the caller covers the queue too.

**Cost.** With over 5 s per fsync, a hospital is left out for the last seconds of each write of its state.

**Tests.** `tests/simulation/test_hung_site_disks.py` and `tests/protocol/test_holders_outside_cohort.py`.
