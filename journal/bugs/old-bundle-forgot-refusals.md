# An old bundle forgot a refusal, and that the site had left

**Found by** an independent test of the admitted limits, by a model.

**How it showed.** The administrator refused a job, or left, and the bundle was then restored from the night's backup. The site sent updates again.

**Cause.** `decisions.json` was the only record.

**Fix.** The refusals, pauses and departure in force have dated copies in `data/`, in each data set's `ledgers/`, and in the round log under the site's signature. A copy holds unless the bundle has a decision on the same subject that is at least as recent.
The state and the pauses are dated by further items in the list of decisions, so release 0.5.0 still reads the file.

| Option | Verdict |
|---|---|
| Only a copy in the data set | The manual puts the data set inside the bundle, so one restore takes both. |
| Copies of only a counter; a site that is behind pauses | The administrator must remember what was refused, and any later command hides that the counter was behind. |
| Copies of all decisions | A replayed copy could bring back an approval. |
| **Copies of only the restrictions, each with its time** | Chosen. A copy permits nothing, and copies merge by union. |

**Cost.** One log entry per second in which any site's restrictions change, and up to 32 KiB per site in each segment's header; a refusal takes about 35 bytes. Coordinators can now read that a site has refused the statistic, which its weight of 0 already showed.

**Tests.** `tests/hospital/test_restrictions.py`, and old bundles in the seeded simulation: `tests/simulation/test_old_bundles.py`, which finds a site that ignores the log's copy.

**What remains.** A decision that no copy outside the restored files has received: the site then has the same history as one that never made it. [Settings in `site.toml`](old-bundle-reverted-settings.md) were added later.
