# Starting, changing and ending many jobs

**Problem.** A second `job start` was refused, even beside a paused job. Every change drained all rounds and stored the model again, and a new leader
opened no session until it had its one model. Commit `0d669d50` is the first in which several jobs run from start to finish on a real cluster
(`tests/cluster/test_several_jobs.py`: two at once, and a third from the queue).

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| How a job finishes | `RoundSaved.is_last`, so the slot is free with the same commit | A `finished` status: one more commit and version, and the documented `job_status` would change |
| When its unspent budget is released | When another job starts to run. Until then it can be extended, as in 0.4.0 | At once: no extension. Only at `job stop`: a site that took little part would keep the reservation for ever |
| Ended jobs in the state | The last 32, within 128 MiB of models, evicted only when a job is added | None: an absent hospital would never get the last model. A count alone: 32 of the largest models are 16 GB |
| Pause, interval, weight | `JobScheduled`, without a blob or a version. A pause stores the model only if abandoned rounds have changed its costs | Signed keys: each change would need every site's approval |
| Where users type them | Fields of `JobSpec` that `sign_statement` removes, so job files, `[job]` and `api.build_job` all take them | A second argument through each of those paths |
| Job numbers, which are signed | The leader reserves them in memory, and refuses one that is taken; the client then signs again | Choosing at the client: N concurrent starts would need up to N²/2 uploads. The price is that numbers need not rise in log order |
| Models at a new leader | One task per job. Sessions open after at most 0.1 s | Loading all first: one lost blob would stop every job |
| A job whose model is lost | It can be stopped without it. That, or a roster change, abandons its closed rounds | Only `recover`, which ends the other jobs too |
| Replay | `JobState.step_indexes` lists the rounds since the checkpoint | A scan: a slow job's rounds lie among millions of other entries |
| Checks at the start | At the leader, which knows the queue and the concurrent starts | At the client, as before. Moving them first changed the exit code from 2 to 1, so `JobConfigError` is both kinds of error |

## Measurements

One run each, on a 32-core AMD EPYC that other work kept busy. 32 concurrent starts of 150,000 parameters through one client took 3.4 s, with 14 hospitals.

With 128 running jobs and 40 hospitals:

| Ended jobs | Fold of a `RoundClosed` | Encoded `privacy_costs` |
|---|---|---|
| 0 | 17 µs | 5 KB |
| 100 | 17 µs | 151 KB |
| 1,000 | 19 µs | 1.5 MB |
| 5,000 | 30 µs | 7.3 MB |

## Open: the costs of ended jobs

They stay in the state, and so in the header of each segment of 512 entries. A site restores a lost ledger from them job by job, so one sum per hospital
cannot replace them: the site could not tell which of its own accounts the sum includes. Untried: move closed jobs' costs into a permanent blob that the state names by its digest.

## A job's failure stays its own

| Failure | Now | Rejected |
|---|---|---|
| An exception in `apply_aggregate` | The leader abandons the round and pauses the job. A follower or a hospital retries that job alone | Only abandoning the round: each repeat would spend key and budget |
| An exception in an operator's request, or in the start of a queued job | That request fails, or the start is retried | The same for replication's requests, and for the leader's adoption of a committed entry: their state may be half changed, so the process still stops |

Concurrent starts each reported that they fit, since the key check counted only jobs with a planned round. A start's estimate now counts from its check until its first plan.
The leader keeps only the settings and the digest of a queued job's model, and followers keep nothing; the start reads the blob again.

Commit `7873807e` passed the configured round timeout to the key check because of a wrong diagnosis, and its test passed without it. The change is needed all the same:
with `timeout_s=300`, 630 s of a 900 s key lifetime are usable instead of 828, so a job in between was admitted and could never run. The test now shows that.
