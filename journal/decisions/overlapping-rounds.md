# Overlapping rounds

**Problem.** Across 80 ms a round took ten round trips, one round at a time: 2,760 rounds/h with unlimited key. The narrow
field allows a round every 0.8 s, so latency would have left a third of the key unused.

## Design

| Question | Options | Choice |
|---|---|---|
| Open without a commit | Ride on the previous commit; reserve IDs | Reserve. The next plan is not known at the previous commit. A window of three that moves with the log keeps ID gaps small, which matters because the privacy accounting charges gaps |
| Which rounds overlap | Any; one collecting at a time | One. Closes are then in order by construction, and at most two commits are in flight, neither depending on the other |
| Rounds of another kind | Predict the kind for each outcome of the earlier rounds; drain | Drain. It happens about 11 times per job |
| Liveness | Has reported the last round's end, as before; owes no overdue answer | The second. The first excludes everybody for one round trip after each Publish |

`wan_unlimited_key` gave 8,208 rounds/h with 32.4 participants at the first attempt (25 s, shared machine).

## What went wrong, and what each fix gained

The first version overlapped whenever a round plus training exceeded the key period. Where key was the limit, that did harm.
Single runs of 30 to 100 s, partly on a loaded machine; the scheduler changed in between.

| Change | Scenario | Before | After |
|---|---|---|---|
| Decide per plan whether its successor may overlap it. A round planned alone, with 6 spares, had received its successor's five dropouts too | `silent_dropouts`, longest gap | 4.6 s | 2.5 s |
| Open the next round only when every holder has confirmed or failed. Opening at Unmask planned for hospitals whose reset was still in transit; they failed twice, and the spares rose from 6 to 9 | `wan`, key per update; participants | 196 KB; 29.1 | 168 KB; 33.0 |
| Run the upload and acknowledgement timeouts concurrently | `silent_dropouts`, Open to Close | 0.75 s | 0.42 s |
| Readiness in the Hello, together with the scheduler's quorum from measured return times; not timed apart | `wan`, updates/h | 125,000 in the steady state | 140,400 |
| Train ahead while hospitals hang | `silent_dropouts`, updates/h | 82,800 | 84,700 |

A hospital also trains during an outage, and sends its Hello without waiting for a beacon. They save 0.2 s and one round
trip of an absence; neither was timed alone. Cutting the 0.3 s of slack to 0.2 s should give `silent_dropouts` another 3%,
but nothing except that scenario speaks for it.

## Does it learn faster?

`real_training` across 80 ms, shortened to 100 rounds, four seeds side by side on a loaded machine (`benchmarks/time_to_loss.py`):

| `max_active_rounds` | Job, s | To a validation loss of 0.3, s | To 0.22, s | Test AUC |
|---|---|---|---|---|
| 1 | 122, 101, 122, 101 | 44, 29, 47, 28 | 79, 60, 78, 51 | 0.939, 0.937, 0.932, 0.934 |
| 3 | 106, 91, 104, 91 | 37, 36, 34, 29 | 68, never, 66, 58 | 0.933, 0.930, 0.922, 0.932 |

The job ends 12% sooner, but a loss is reached sooner in only two of the four pairs, and the AUC is lower in all of them,
by 0.006 on average. An earlier pair agreed: 0.926 and 0.918. To isolate staleness, the same job ran in one process,
12 runs per row, with standard errors:

| Unfinished rounds at training time | Rounds to a loss of 0.22 | Final loss | Test AUC |
|---|---|---|---|
| 0 | 56.5 ± 1.8 | 0.192 ± 0.002 | 0.930 ± 0.002 |
| 1 | 58.1 ± 2.7 | 0.193 ± 0.003 | 0.928 ± 0.003 |
| 2 | 55.0 ± 2.2 | 0.192 ± 0.003 | 0.927 ± 0.001 |

With the scenario's own 600 rounds the sign reverses: two unfinished rounds give an AUC of 0.935 ± 0.001 against
0.930 ± 0.001 with none, and need 374 ± 23 rounds instead of 392 ± 18 for a loss of 0.22.

So staleness does not slow the progress per round, and costs no accuracy in a long job. A job of 100 rounds may lose
0.003 to 0.006; `rounds.max_active_rounds = 1` avoids that. The 600-round job was not compared on a running cluster.

With training times of 0.5 s times lognormal(0, 1) across 80 ms, the five slowest sites were in 9, 15, 16, 17 and 18
rounds per 100 s before, and in 10, 16, 26, 26 and 30 with overlap and the narrow field.
