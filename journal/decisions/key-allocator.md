# Sharing the key between jobs

**Problem.** A job of 150,000 values takes 7 KB per link as soon as that exists. One of 8 million needs 430 KB, or 43 s of every link, and would never run beside it.
Stopping the small job meanwhile makes its gaps as long, and wastes the links that the large one does not wait for.

## Choices

| Question | Chosen | Rejected, on paper unless it has a number |
|---|---|---|
| Paced jobs that fit together | Earliest deadline first | Fair queueing for all: a job with 60% of the rate and a short interval is late whenever a rare, large round takes its half |
| Overload | Progressive filling over links and groups finds the jobs above their share. Only those use fair queueing | Deadlines for all: the largest demand takes most |
| Shares | Virtual time in key bytes per weight. A reservation is the fraction of its round that the later job's finish time has earned it | Token buckets at computed rates: they idle whenever a rate or a cost is misjudged, and ignore initial stock |
| Unused shares | Gaps in virtual time that no round spans are closed | A floor at the system's virtual time: jobs on slow links would all be lifted to that of a job on fast ones, and lose their weights |
| Reserving before a round is due | At first no, since the held key could fill a small store. Now [yes](paced-accumulation.md) | |
| Reserving during training | Yes, until the key is complete. Others then take one round, and it accumulates again | Only when key alone blocks: in `large_beside_small` the large job then claimed the share of its training time at once, and the small job's longest gap was 43 s, against 11 s |
| Surplus | Each paced round may grow by the factor that would bring all jobs to 70% of the rate | The remainder for each: all would spend the same remainder |

## Cost of the decisions

`benchmarks/job_mixes.py`, as decisions per simulated second. `one_cohort` ran for 25 to 30 s and `jobs_128` for 20 s, while all jobs were due.

| Step | `cohorts` | `consortium` | `one_cohort` | `jobs_128` |
|---|---|---|---|---|
| Fractions from start times: jobs of equal size reserved almost nothing, and all planned all the time | 69 | 25 | 205 | did not finish |
| Fractions from the later job's finish time; the planner is skipped unless 80% of the links have the key | 50 | 19 | 72 | 157 |
| It is skipped until every reserved pool has the key, and the job sleeps for half of that time | 12 | 8 | 21 | 43 |

I had expected the last step to lose the rounds that other holders would have allowed. It lost 0.3% in `cohorts` (164,400 against 164,940) and nothing in `consortium`.
The whole simulation then takes 3 to 7% of a core, and 19% with 128 jobs. A simulated `national` is on time in every interval. A plan there takes 10 to 20 ms, and all decisions 5% of a core.
Its shares first took 55 ms every 3 s; filling only the pools that can be exhausted leaves 24 ms.

In `jobs_unlimited_key`, planning is 14% of the leader's thread and stock reports 6%, with no function above 2%. Building a network from concatenated reports saved 10 to 20% of a plan,
and skipping the groups and directions that do not exist a third of a report (`scheduler_cost.py`, 40 and 1,000 hospitals). That is about 3% of the thread.

## Real clusters

40 hospitals on a 32-core AMD EPYC that other work kept at a load of 10 to 50. No run had a violation.

| Scenario | Weighted updates/h | On time; worst job | Cohort listed | Lost rounds | Key used |
|---|---|---|---|---|---|
| `consortium` | 191,475 | 100%; 100% | 97% | 16 of 776 | 96% |
| `cohorts` | 187,945; the least job has 96% of an equal share | | 98% | 5 of 405 | 92% |

Key binds both. In `consortium` the unpaced jobs got 8,074 and 4,559 updates at weights 2 and 1, and waited up to 72 s while the largest job accumulated.
A hospital needed 564 MB and a coordinator 1,102 MB.

**Spares.** The largest job had inherited a quiet history, and opened its first round with three spares, while up to three hospitals fail together.
Its repetition would not fit into its interval. Eight small paced rounds were lost to the first pause of two hospitals, and all were repeated in time.
A prototype, which is not in this release, keeps spares for one failed holder in eight if a round needs a quarter to a half of its interval's key. At a load of 60 to 130:

| With that prototype | Weighted updates/h | On time; worst job | Cohort listed |
|---|---|---|---|
| `consortium`; with seed 7 | 177,941; 175,093 | 98.8% and 92%, just below the target; 99.5% and 96% | 97% |
| `cohorts` with seeds 7 and 8, which has no paced job | 179,045; 183,725 | | 98% |
| `reference`, likewise | 162,444 | | |

## Each rule by itself

`large_beside_small` in the simulation, one seed:

| | Weighted updates/h | The small job's longest gap, s |
|---|---|---|
| All rules | 176,600 | 12 |
| A reservation keeps its whole round at once | 184,639 | 51 |
| No reservation during training | 184,021 | 36 |
| No key is lent until the slowest link is ready | 176,264 | 10 |

The short gaps go with 94% of the key used instead of 98%. Lending gains nothing on equal links, and no test fails without it.

These rules starved the largest job on uneven links; [paced-accumulation.md](paced-accumulation.md) has the changes.

**A new job** inherits only another job's failures. With all measurements it would have taken the cycle and the pad size of a job with another interval and model.
