# An independent check of the promises of 0.5.0

A model that had written none of 0.5.0 checked it on real processes: 12 hospitals with a collusion threshold of 1, on loopback, on one
overloaded 32-core machine. P1 to P7 held, and no saved data was lost. It found seven faults in figures, messages and the reuse of the
feature statistic, and fixed them itself; another model has [read those fixes](changed-tests.md#the-changes-of-the-two-independent-checks).

## What is promised, and how it was checked

| Promise | Evidence |
|---|---|
| P1 to P7; acknowledged changes survive; a leader's reads are current | The [history checker](history-checker.md), ported to protocol 5: recorded traffic, with each upload decoded by its pads |
| A ledger covers each closed round that lists its site, also a lost one | The recorded lists, and a separate sum over all log files before each disk was replaced |
| A read error changes nothing and is named | EIO and hung reads through a preloaded library; file hashes and exports before and after |
| The status names a lagging follower | Repeated statuses with hung syncs, failed writes, a hung start and a port that peers cannot dial |
| A recovery ends the job, and its printed command continues it | That command in a shell; the new job's file against the last model |
| The statistic is released once, and survives | The closed statistic rounds of all logs, and each later job's origin |
| An old log is not presented as current | Five commands after a start of all coordinators from old disks, with the hospitals paused |
| Data of 0.4.0 opens whole | Round counts, exported tensors and ledgers before and after the upgrade |

## Runs of the history checker

| Seed | Commit | Settings | Saved rounds | Faults | Forced recoveries | Result |
|---|---|---|---|---|---|---|
| 111 | 2a054ef | privacy, planted errors | 5 | 4 | 0 | pass; 18 of 18 detected |
| 202 | 2a054ef | prunes, old and empty disks, restores, clock jumps | 651 | 43 | 3 | pass |
| 203 | 79c3d14 | privacy, prunes, hung and failing disks | 275 | 53 | 0 | pass |
| 204 | 90cae74 | 5 coordinators, an aggregator node, no fault filter | 365 | 31 | 1 | pass |
| 205 | 03e0fd5 | privacy, recoveries with the printed settings, planted errors | 136 | 21 | | no verdict |
| 205 | 958df41 | the same | 82 | 18 | 5 | pass; 18 of 18 detected |
| 206 | 958df41 | `standard_only` | 413 | 27 | 0 | pass |

Seed 111 saved few rounds because a private plug-in now takes `job.training_s` per round, 10 s by default; later runs set 0.6 s.
The first run of seed 205 failed in the checker, which applied a new job's aggregate to the previous job's model.

## Scripted runs, with the built-in head

1. A failover in the statistic's round; a crash and a lost `data/`; a prune; two restores of one backup, each with a recovery and its continuation; a re-enrolment in mid-job.
2. All coordinators and a hospital killed after the statistic's list was logged; a restore with read errors; a job's last model lost at all coordinators.
3. Read errors at all coordinators during `job start`, `backup` and `prune`, in a backup, and at nine paths during hospitals' starts; old disks everywhere.
4. Around a recovery: a site with its whole bundle from before the job, one that is offline, and one that enrols again. Each counted the whole budget.
5. 0.4.0 killed with a closed round and upgraded; later its backup restored.
6. 0.4.0 upgraded by SIGTERM in mid-job: two hospitals, each coordinator in turn, then the rest.

## Finds

| Fault | Cause | Now |
|---|---|---|
| After a recovery, the status showed epsilon 2.96, although 3.32 had been spent | It added up the remaining rounds only | It shows the whole budget as a bound. A model and its report keep the epsilon of their own rounds |
| After a restore of a 0.4.0 backup, the recovery sometimes took the job for complete | The leader stopped the job and closed its costs before hospitals contradicted the log | Those costs stay open until the next job |
| A job trained unwhitened, although an earlier model had the statistic | Only a job's last model was read, and a rebuilt index lacked the job's key | Any remaining model supplies it, and a read error fails the start |
| `recover` lost the statistic for good without saying so | | It says so beforehand. The [limit](../../docs/feature-statistic.md#limits) remains |
| `job start` announced a centering round for jobs that reuse the statistic | It described the model that it had sent | The leader returns the one that it has committed |
| An unreadable ledger, `sent.jsonl` or `backup.json` was not named, and `version.msgpack` gave a traceback | The error of a failed `read` has no path | Each is named |
| A backup blamed its own files for the coordinators' read errors; `--job ID.replaced` failed at a site that missed the recovery | | The messages cover these cases |

The first fix of the statistic passed its test, which mocked the archive, and failed on real processes because of the index. The test now uses a real archive.
For the restored 0.4.0 log, delaying the stop until hospitals have compared the log was rejected: it precedes the leader's term, so roster changes would wait too.

Four smaller finds were settled later, with unit tests only:

| Find | Now |
|---|---|
| A leader's crash between the upgrade's stop and the costs' entry closed the costs | The next leader recognizes that stop by its job ID, which no earlier release wrote |
| `recover` took a job that the upgrade had stopped for complete, and printed no continuation or privacy cost | It ends any last job whose costs are open |
| While hospitals contradicted the log, the status advised starting them | It names the missing entries as the cause |
| A new ID that is issued before the old daemon first writes `ledgers/` counts as a rehearsal | A limit: the files are the same in both cases. `former_hospital_ids` charges the logged rounds |

## Not covered

Several machines, 40 hospitals, large models, the `graph` scheme, real key devices, memory snapshots, power loss, full disks, lying coordinators,
upgrades from before 0.4.0 or of plug-in jobs, `--discard-job`, `site confirm-ledger`, an abandoned statistic round, the dashboard, and the accuracy of a
continued job. The scripted runs take each round's cost from its log entry, within 1%: nothing compared the noise in an upload with what was charged.
The history checker did not run after the last fixes, to the index's keys, two messages and the upgrade's costs; runs 1, 2 and 5 were repeated for those that concern them.
