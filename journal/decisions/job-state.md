# State per job, and round IDs without high-water marks

**Problem.** The log, the leader and the hospital each mixed one job's state with the session's. Four marks also assumed that round IDs are used in order.
With two jobs, round 10 of one may arrive, draw and end after round 11 of the other.

| Mark | What it would do with two jobs | Now |
|---|---|---|
| The highest accepted plan | Refuse the slower job's plan | A replay window of 60,000 IDs per process |
| The last ended round | Destroy the other job's pads | Each job ends and displaces only its own rounds |
| The last drawn round of a stock report | Release a reservation whose key is still in the pool | A report names the rounds drawn since the last one |
| Three IDs beyond the last logged one | Allow three open rounds in all | Explicit blocks |

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| IDs | Unique in the federation | Per job: key servers, aggregators, checksums and audit logs would all need the job |
| Owner of the window | The process, like the boot nonce | A mark per job: it vanishes with the job, and a leader that brings the job back could replay a plan. A set of all IDs: unbounded |
| Block size | 32, renewed at half, so no round waits. One more commit per 64 | 1,000: users see IDs, which would jump that far at each change of leader. Extending the block in `RoundClosed`: no commit, but a job without closed rounds would use up the others' IDs |
| Drawn rounds | Only the new ones in each report. A new session stands for all ended rounds, so a read that began before it is dropped | The last N in every report: N would grow with the jobs |
| A new job | A new `JobCoordinator` and `JobParticipant`. The scheduler inherits the hospitals' failure record, as from an earlier leader | Resetting fields one by one, which had missed the interval and the running computation: both delayed the next job |
| A hospital's job ID | That of the verified model | A field of `SessionAccepted`, which could contradict the model |
| Old entries, which name no job | They fold under the empty ID, and the entry that stops the job after the upgrade names it | Deriving the ID from `task_id`: `JobChanged` has none |

Old entries skip the check against the reservation. Their release has made it, and 0.1.0 could abandon an opened round after a recovery had skipped its ID.

## Cost

`reference` for 60 s, alternately, on a 32-core machine that other work kept at a load of about 30. The new code includes [fixed uploads](fixed-uploads.md) and the log's privacy costs.

| | Updates per hour | CPU per update, all processes |
|---|---|---|
| 0.4.0 | 148,620; 141,780; 149,400 | 75, 65 and 63 ms |
| With state per job | 155,461; 157,020; 146,460 | 70, 63 and 68 ms |

The difference is within the noise. The split added code: `Leader` fell from 477 to 330 lines, but `JobCoordinator` has 345.

## What still assumes one job

- `LogState.job`, `Leader.job` and `Hospital.job` mark every place that needs routing. Session messages and plans name no job; log entries do.
- A new job replaces its predecessor, and continues its version numbers. A hospital's first version of a job must follow all that it has stored.
- The search for hospitals that spoil sums, the stock's lifetime threshold, the fence and `padsum verify`'s order of versions are shared.

## Speed after the whole restructuring

`reference`, cut to 60 s, in three alternating runs on an idle 32-core AMD EPYC:

| Commit | Updates per hour | CPU per update, ms |
|---|---|---|
| `ac01ed3` | 155,520; 156,900; 157,320 | 79; 67; 78 |
| `79c3d14` | 156,060; 157,440; 156,960 | 71; 70; 73 |

Neither figure differs beyond the old range.
