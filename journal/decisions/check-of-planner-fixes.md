# Check of the fixes to the admission and the planner

By a model that did not write the change. The runs shared eight cores.

## Finds

All are fixed but a remainder of the first, and each has a file in `journal/bugs/`: `round-near-a-trunks-limit-never-opens.md`, `large-job-starved-of-hub-memory.md`, `jobs-without-hubs-kept-the-leader-busy.md`,
`stopped-job-logged-as-an-error.md` and `head-step-exceeded-documented-memory.md`. The warning about dead links also appeared in the devices' first second, so it no longer speaks of a repair.

## What held

| Check | Result |
|---|---|
| The ten reproductions of jobs that never ran, and of the hospital that stayed out after congestion | None shows its bug |
| Three of them with hospitals of 0.5.0: congestion, a job without hospitals, an hourly job | None shows its bug |
| `padsum plan` and `padsum bench` for 13 paced jobs on two trunks | 3,038 and 2,950 weighted updates per hour; every job is on time in both |
| A needed hub whose fsync takes 7 s for 20 of every 30 s, four times | Rounds resume in each fast period; the longest gap is 30 s |
| 16 of 64 links die behind a trunk of devices | Rounds go on with all 14 hospitals; the longest gap is 40 s |
| A recorded history under 24 faults | 551 saved rounds, no violation |
| Simulation seeds 591000 to 591119 | No failure |

## Changed tests

| Test | Verdict |
|---|---|
| The rate after an outage with dead links keeps 2 of 16 traces | As strict for this bug: both fail without the fix. All 16 pass with it, and would add minutes to CI |
| `test_plan.py`: rate 28 for 33 | As strict. The interval no longer shortens the key's lifetime, so the boundary moved. It fails if the first round's size is ignored, and 1.2 times the rate must be approved |
| `test_dashboard_jobs.py`: a slower trunk and a larger job | As strict, by reading. The assertions are unchanged, and the trunk now delays the job, as its message says |
| `test_accepted_jobs.py` | Stricter: it also follows the error's advice. Four cases fail without the check of the statistic and the hubs' limit |
| The other former expected failures | Only their markers were removed. The one on devices' buffers passed at 99% of the trunk's key, where real buffers never fill; it now counts their margin |

## Not tried

- The graph scheme on devices near a trunk's limit.
- Many first jobs that wait for another job's statistic. Each still runs the planner twice per second.
