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

`real_training` across 80 ms, 100 rounds, one run each on a loaded machine (`benchmarks/time_to_loss.py`):

| `max_active_rounds` | Job | Validation loss 0.3 | 0.2 | Final loss | Test AUC |
|---|---|---|---|---|---|
| 1 | 104 s | 27.6 s | 67.2 s | 0.187 | 0.926 |
| 3 | 88 s | 28.3 s | 76.3 s | 0.198 | 0.918 |

That pair shows no gain, and suggested that staleness hurts. The privacy noise moves one run's loss by 0.008, though. The same job
in one process, 12 runs per row, with standard errors:

| Unfinished rounds at training time | Rounds to a loss of 0.22 | Final loss | Test AUC |
|---|---|---|---|
| 0 | 56.5 ± 1.8 | 0.192 ± 0.002 | 0.930 ± 0.002 |
| 1 | 58.1 ± 2.7 | 0.193 ± 0.003 | 0.928 ± 0.003 |
| 2 | 55.0 ± 2.2 | 0.192 ± 0.003 | 0.927 ± 0.001 |

Progress per round is the same, so the expected time to a loss falls with the round time, by about 15% here. A loss of
0.003 in AUC is neither shown nor excluded. Hospitals therefore train ahead only where it shortens the cycle.

With training times of 0.5 s times lognormal(0, 1) across 80 ms, the five slowest sites were in 9, 15, 16, 17 and 18
rounds per 100 s before, and in 10, 16, 26, 26 and 30 with overlap and the narrow field.
