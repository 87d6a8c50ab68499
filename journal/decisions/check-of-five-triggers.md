# Check that five reproductions reach their triggers

An independent check by a model. Five reproductions of fixed bugs passed, but their output did not show that they had met the condition of the bug.
Changed copies ran on real processes, on four shared cores of an AMD EPYC. All five fixes hold. The manual was wrong or silent in three places, and is corrected.

## An evaluation of a personalized model

`job evaluate` had refused the model, so the script compared nothing. With `shares_unprotected_model=true` the job runs.
Its report claims privacy for "the federation's figures here and any change to the given model", and not for the model. Its export has `privacy.enabled` false, and `job start --initial-model` says that no guarantee is known for it.
The report's settings give the evaluation's own privacy. The export is not marked as personalized, so a second `job evaluate` takes it without the key.

## A count of hospitals just below the limit

The script's intervals were ±19 of 24 hospitals. It would also pass on the old bias: format 6 still has that, and its widened intervals include the true 0 in 97% of the cases.
So the check measured the estimate before it is clamped, over 100 simulated sums of 14 labels per row. Hospitals have 29 or 30 cases, the limit is 30, and ± is one standard error.

| Hospitals | True count | Dropouts allowed for | Model format | Mean estimate | Stated radius | 1.96 measured deviations |
|---|---|---|---|---|---|---|
| 24 | 0 | 8 | 6 | 11.68 ± 0.14 | 10.0, for the noise | 10.1 |
| 24 | 0 | 8 | 7 | -0.34 ± 0.26 | 19.4 | 19.4 |
| 24 | 0 | 3 | 7 | -0.22 ± 0.17 | 12.5 | 12.5 |
| 24 | 12 | 3 | 7 | 12.10 ± 0.17 | 12.5 | 12.2 |
| 24 | 24 | 3 | 7 | 24.25 ± 0.17 | 12.5 | 12.2 |
| 40 | 20 | 11 | 7 | 19.76 ± 0.21 | 15.4 | 15.0 |
| 40 | 20 | 3 | 7 | 20.07 ± 0.17 | 12.2 | 12.2 |

Format 7 shows no bias. The displayed value is clamped to the cohort, so a true 0 averages 3.8 in the second row. The intervals at 40 hospitals covered 95%.

The manual's ±13 held only after a quiet history. Before it has seen rounds, the scheduler allows for 11 dropouts of 40, where the simulation's default is 3. A count is often a federation's first job, so the manual now gives both.

| Radius with 40 real hospitals | 1 label | 14 | 14 at epsilon 8 |
|---|---|---|---|
| First round; the second for one label | 4.1 | 15.6 | 7.9 |
| After a training job of 25 rounds | 3.3 | 12.3 | 6.4 |

Under `hospital_level = "off"`, in simulation only, totals of 80 cases had ±7.6 with one label and ±23 with 14, with either allowance. The manual had ±7 and ±20.

## An update that meets an inherited round

A wrapper around `LeaderTerm.quiesce_job` logged the job's state. In 3 of 8 updates, the request reached a new leader that had not loaded the job, while the log had a closed round of it.
Each waited 1.2 to 1.3 s, until that round was saved, and no round was lost.
With the fix disabled in the running processes, the first such update, the fifth of that run, went ahead at once, and the script reported the lost round.

## A coordinator's memory while a queue drains

The growth of 675 MB is no leak. One federation drained three queues of jobs with 32 MB models, without a restart. The coordinators began at 104 MB.

| Jobs finished | Leader after 70 s idle, MB | Followers, MB | Leader's peak so far, MB |
|---|---|---|---|
| 20 | 477 | 368, 372 | 862 |
| 40 | 472 | 370, 342 | 1,184 |
| 80 | 478 | 371, 406 | 1,184 |

The leader grows by one model per finished job, and drops back once a minute, when the daemon runs the garbage collector and trims its heap. So the bound is the jobs that end within a minute.
A `malloc_trim` in every second did not remove that growth. That points to a reference cycle which holds a finished job's model at the leader; the check did not look for it.

## The on-time counts after a handover

They went from 2 of 5 to 0 of 0, while the job stayed late. That is by design: the message's docstring and the dashboard's tooltip say "under this leader".
The manual did not say so, and its sentence on the lateness count suggested the opposite. It now names both fields.
