# A job starved beside one that did not need its key

**Found by** an independent test of many jobs under faults, by a model.

| How it showed | Cause | Fix |
|---|---|---|
| A large unpaced job saved nothing beside a paced one that too many sites refused (2 of 2 runs) | The waiting job kept its demand, for which up to half of each link was reserved | A due job that more key would not help releases its demand after its grace period. Its preview counts no abstaining site |
| A job that needs 80% of the key's lifetime never ran beside a tiny hourly one (2 of 2) | Stock must outlive the longest timeout of any job, and a long interval raises that to a quarter of the lifetime | Once a job finds that no round fits, no interval raises a timeout, not even its own. One that transfers need counts only from shortly before its round |
| An unpaced job stopped when paced ones exhausted one site's draw limit (3 of 3) | The site's fairness weight rose until the planner awaited it, at a rate that the paced jobs took | Unpaced jobs plan with what the paced ones leave of a site's links, a device or a trunk, where that is under half of what they leave elsewhere |

At first a job's own interval still raised its timeout. The admission then refused the hourly job, whose evaluation round needs the same lifetime.

**Rejected,** by reasoning. A timeout for the third case would recur whenever the site's weight had risen again, and stall the job for two periods of that site each time. Subtracting the paced load from all rates would report a shortage under any heavy, even load.

**Cost.** Beside a job that needs the whole lifetime, paced rounds wait less long for slow sites. An unpaced job with slow uploads is always due, so its timeout still shortens the usable key of all.

**Tests.** `tests/simulation/test_key_starvation.py`, `tests/scheduling/test_group_starvation.py`.
