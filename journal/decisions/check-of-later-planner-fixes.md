# Check of the later planner fixes

By a model that did not write the change. It covers the fixes that `check-of-planner-fixes.md` lists. Up to eight federations shared eight cores, and each case ran once unless stated.

## What held

- **The head's step has the same bits.** In one process, the code before and after the fix agreed in 1,572 steps of 524 random jobs of up to 2.5 million parameters.
  The sums were random up to 32 bits, with the checks of a sum turned off. Labels, features, optimizers, privacy levels and `coordinate_fraction` varied. In 10 jobs, one value's repeats exceeded a chunk.
  No real node of 0.5.0 ran beside a new one.
- **Warnings about former IDs remain.** A returning site with another import, and a site whose data set another ID had read, each logged the error for a running job. Their status still had it after another job's stop.
  Eight stops of healthy jobs logged no such error.
- A large job opened a round beside five smaller ones at shared hubs. With 128 jobs and a missing hub, the leader took 14% of a core. The job near a trunk's limit saved 9 rounds in 260 s.
- The controls pass: jobs that finish, no smaller jobs, and one waiting job. The trunk's was not run. Those of the nine scripts for accepted jobs that never ran pass too.

## Verdict on the changed test

`tests/scheduling/test_group_starvation.py` is stricter: the same workload must meet the same bound with 1.1 times the bytes. It passes, and fails without the planner's margin.
The new tests for the step's memory, the stopped job, the hubs' memory and the waiting jobs also fail without their fixes.

## Open

- With 40 million parameters, hospitals peaked at 14.2 to 15.1 bytes per parameter in two runs, where `docs/jobs.md` says about 13 to 14. One of the 24 reached 16.8, above that script's limit of 16. The cause is unknown.
- With 128 waiting jobs, the first round was saved 23 s after the hub's restart, and with two jobs after 2 s. The load differed, so this is only a lead.
