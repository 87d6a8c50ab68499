# A session, and one subscription per job

**Problem.** One message accepted a session and brought its one model up to date. Every hospital got every sum, since a holder needed the model, and a model mismatch ended the session.
Commit `e95e8ab6` split the two. `0d669d50` is the first commit in which several jobs run from start to finish on a real cluster (`tests/cluster/test_several_jobs.py`).

| Question | Chosen | Rejected |
|---|---|---|
| Who gets a model | Members that subscribe after an offer without parameters. It costs a restarted hospital one round trip; a `Hello` renews subscriptions without one | The whole cohort: a site that refuses would still get the model |
| A member whose limits refuse the job | It checks the signed statement of the offer, and does not subscribe. Before, it checked only the model that it had already got | Ending the subscription on any failed check of a model: the offer would pass, so a forged model would be fetched in a loop |
| An `Unsubscribe` that crosses a change | The leader answers with the current offer, and renews that after the last round. Before, a refusing site showed a finished job as running | |
| Memory of ended jobs | A site with the offer's `final_version` unsubscribes and drops the model | Trusting the durable version after a restart: the model's file can be 10 s behind it |
| An ended job | Its last model goes only to sites that a saved round lists | Any member: it could approve after the end |
| Fence | One per process, valid for leaders of that term and later ones, which have all earlier entries | One per subscription: a transaction per job, for no more safety. One flag per process: a deposed leader could serve an old version of a job that the process has not loaded |
| An old log | The hospital refuses a session below its highest version of any job | Checking each job alone: a job that the log lacks would count as lost |
| Job of a round's message | The sender's effect names it, and the receiver looks it up by round ID | A field in each message |
| A holder that stops answering | It gets a probe at the round's end, and no plan until it returns that | A status from every holder after every round |
| Declined plans | They count per job | Shared, as first written. A test with one damaged sum showed the hospital missing from the other job's rounds too |
| A drain of all jobs | A job goes on while another's oldest round is over twice as old as its own last one took | Stopping all at once: a fast job would wait for the slowest round |

## Cost at the leader

`python -m benchmarks.session_scale`, CPU time, one run each on a loaded 32-core machine. At first each session got the costs of every job in the log.
Now a `Hello` has a digest of the jobs and their states, and if that matches, the hospital gets only its own jobs' costs. The same change looks cohorts up in sets.

| Hospitals | Jobs | Cohort | Ended jobs | Failover, all costs | Failover, with the digest | A `Status` and its poll |
|---|---|---|---|---|---|---|
| 40 | 1 | 28 | 0 | 0.004 s | | 44 µs |
| 40 | 32 | 28 | 0 | 0.040 s, 0.33 MB | 0.037 s, 0.31 MB | 42 µs |
| 1,000 | 100 | 100 | 0 | 1.3 s, 8.2 MB | 0.9 s, 3.6 MB | 27 µs |
| 1,000 | 100 | 100 | 2,000 | 10.7 s, 118 MB | 1.0 s, 3.6 MB | 25 µs |
| 1,000 | 100 | 1,000 | 0 | 2.9 s, 34 MB | 2.4 s, 34 MB | 28 µs |

A hospital that has restarted, or has missed the start or end of a job, still gets all costs.

## Open

- Members fetch the last models of recently ended jobs once after each restart.
