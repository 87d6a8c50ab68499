# Simulating several jobs

**Problem.** The simulation ran one job at a time, and its checker kept one version, one ended round and one prune per log.

| Question | Chosen | Rejected |
|---|---|---|
| Models | Tiny ones under all faults (`--cohorts`, 4.6 CPU-seconds per seed), and real ones for the queue, budgets and data sets (`--learning`, 7.9) | Real ones alone: fewer kinds of fault, at nearly twice the cost |
| Who may get a sum | The cohort that the simulated operator has drawn | The log's `cohort_ids`, which the product writes |
| A broadcast | Each recipient is checked | The first one, as for all other checks: a sum for everyone would pass whenever a member came first |

## Results

200 `--cohorts` seeds and 100 `--learning` seeds ran without a violation of a promise. An earlier seed found that the leader divided by zero when a punctual job became unpaced.
One of the 200 failed the progress check: a hospital's disk was full when a job's last version arrived, so it never showed that version. The check now reads the version that the hospital has stored.

## Alarms that were faults of the simulation

- **"A blob is deleted without a prune."** It appeared once the checker required a prune of the blob's own job. The simulated operator continued a job with entries that named
  no job, which only releases up to 0.4.0 write. Such an entry repeated a checkpoint of job `0`, and the prune of job `0` rightly deleted that superseded model. No real job shares a blob with another:
  models contain the job ID, and aggregates the round ID. The operator now names the job, and the stricter check stays.
- **No progress with real jobs.** Two starts could cross, which an earlier leader refused. The operator watched only the latest job, and its stop without a job ID was refused as ambiguous,
  so two jobs beyond the lifetime budget stayed for good.
- **"A hospital keeps key of an ended round."** Two real jobs ran side by side, and the checker applied one job's `Status` to the other's round.

A failed `--learning` seed also did not replay outside pytest, because a fixture had replaced the source of the noise. The simulation now replaces it itself.
