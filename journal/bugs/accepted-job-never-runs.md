# A job that "fits the key links" saved no round

**Found by** independent tests of the limits, of many jobs and of the request history, by models.

**Cause.** The admission, the planner and the hospitals each had their own idea of what fits.

| How it showed | Fix |
|---|---|
| Slow links held a small model's training round, but not its first round, the feature statistic | The admission checks the job's first, evaluation and last rounds at their real length, in the worst-case field that statistics use. The error names a `key.lifetime_s` |
| Hubs outside the cohort declined each plan of 72 million parameters, above their limit of 1 GiB. Each attempt destroyed 2.3 GB of key | The planner knows the limit. It takes smaller pads, then holders in the cohort, then fewer senders in turns, and waits while other rounds fill a holder. That job fits in the narrow field. One that fits in no way is refused, with a `coordinate_fraction` |
| Devices buffered a pad on every link of a trunk, three times what the round took, and it expired | Where that takes over half of the key's lifetime, they buffer only the planned round's links. Buffered key keeps a link in the plan |
| A count on the complete graph with dead links saved nothing in 258 s, once | The admission warns if the live links permit no round. It does not refuse, since they may return |

The admission also ignored that a device's pool serves one direction, and took the longest key lifetime for all links.

**Not proved.** The count's run was not kept. Its cohort may have had no clique of `min_participants`, or the planner may have missed it:
the greedy search can, above all once it protects hospitals that were left out. A bounded exact search now follows a greedy one that fails.

**Tests.** `tests/coordinator/test_accepted_jobs.py`, `tests/scheduling/test_planner_limits.py`, `tests/scheduling/test_group_starvation.py`.
