# Early stopping that demands large gains cut a schedule short

**Found by** an [independent test](../decisions/check-of-the-synthetic-run.md), by a model, with `padsum job start` on a real cluster.
Servers that stop unless the loss falls by 1%, or by 0.05, got 4 and 6 of their 30 rates, without a warning.

**Cause.** The [steadily improving](early-stopping-cut-a-schedule.md) loss starts at 41 and falls by 0.02, which is 0.05%.

**Fix.** In a fifth fork, losses fall by 3% per round from 40, and scores rise by 0.012. Both servers now get 30 rates.

**Cost.** A quarter more CPU time for the forks, by their number. With fewer than five free cores, fewer rounds fit into the 60 s.

**Open.** A condition that no fork meets, such as a gain of 30% or 30 replies, still goes unnoticed.

| Option | Why not |
|---|---|
| 64 replies instead of 20 | 200 rounds of a tiny model took 16 s instead of 9 s, in single runs on three cores. Long schedules would exceed the timeout, and be refused |
| Refuse a job if the forks end in different rounds before `job.rounds` (on paper) | That also holds for ordinary early stopping in a server with fewer rounds than the job |

**Tests.** The three cases of `test_whole_schedule_is_found` with a gain, and the expected failure `test_schedule_is_found_or_reported_if_no_synthetic_run_meets_a_condition`.
