# Check of the closed round's witnesses

An independent check by a model of 9167e722, 71791e00 and 31e7bc12, on unchanged daemons on five shared cores. Each case ran once, unless stated.

## Finds

All three are fixed.

- [Hubs with a slow disk lost closed rounds](../bugs/slow-hubs-lost-rounds-while-storing-the-entry.md), which 9167e722 had caused.
- [One participant that was cut off let the others verify an old log](../bugs/one-cut-off-witness-let-others-verify-an-old-log.md).
- [A completed transaction was merged again after a power failure](../bugs/completed-transaction-was-replayed.md).

## Slow, hung and failing hubs

Saved and abandoned rounds, with five hubs and T = 2. The load of the machine varied, so the numbers of saved rounds compare only roughly.

| Jobs | Fault of the fsyncs | Seconds | deae58c7 | Before the fixes | After them |
|---|---|---|---|---|---|
| 4, without the hubs in their cohort | 0.95 s at four hubs | 30; 40 before the fixes | 57, 0 | 17, 25 | 37, 0 |
| | 0.7 s at two | 30 | 59, 0 | | 49, 0 |
| | Two hang | 15 | 23, 8 | | 16, 12 |
| | 0.95 s at one | 25 | | 51, 0 | |
| | Only the state file hangs, at one | 30 | | 60, 0 | |
| 1 before the fixes and 12 after them, with the hubs | 0.9 s at all | 35 | | 12, 0 | 79, 0 |
| | 0.6 s at all | 20 | | 6, 0 | 50, 0 |
| | 0.9 s at one | 20 | | 32, 0 | 56, 0 |
| | One hangs | 20 | | 26, 0 | 60, 2 |
| | One gives `EIO` | 10 | | 19, 0 | 30, 0 |

The two rounds in the last column's "One hangs" lacked uploads, of which 12 of 13 were needed. They were not examined further.

## Other cases

| Case | Result |
|---|---|
| A federation of 0.5.0 with two coordinators and half of the hospitals upgraded: two failovers; restarts of all coordinators after an abandoned closed round and while responses were blocked (before and after the last fix) | Rounds resumed within 13 s, without a veto, a refused message or a traceback |
| A paced job whose model is lost on all disks (31e7bc12) | It is shown as late, and the other job as on time |
| A recorded history with 40 hospitals, T = 4, power failures and prunes (seed 41, after the fixes) | All properties held: 184 saved rounds, 17 faults, 65 commands, and a longest recovery of 40 s. An earlier run held safety too, but its jobs' 1,024 parameters were too few for the checker's trainer, so one never ran |
| A loss of all unsynced writes right after each of 38 site, operator and authority commands | The third find. With its fix, only `data import` left anything unsynced: the deletion of the previous import's arrays and of SQLite's log |
| A power failure at a command's fsync, and then its repetition: each fsync of `member remove`, `site pause`, `site set`, `authority passphrase` and `job start`; every second to ninth of `member add`, `add-operator`, `replace-key`, `authority rotate`, and of the first 47 of `backup` | Each repetition succeeded, as did a following `member publish`, `site resume` or removal of the passphrase. No job started twice |

## The open cases

| Case | Reproduced | Verdict |
|---|---|---|
| Participants without pads are cut off at the close | Yes: one of them, and all three that later verify the log | One was the second find. With all three it is [a limit](../../docs/replication-proofs.md#what-witnesses-cannot-show), as long as a dropout after its upload costs no round |
| All hospitals have old disks | Yes | A limit: every node is as after a power failure at the time of the snapshots |
| All hospitals have empty disks | Yes | A limit only as long as a restart of all needs no operator while sites have empty disks. A rule could instead wait for `recover --accept-log` in both histories. It would have to keep such a site from counting after its next session, in which it stores the old log's head |
| A second job without privacy is accepted before a removal | Yes, as a queued job | No bug. Its sum minus the first job's could be the removed site's update, so the sites must refuse it. The status is critical and names that reason, and `job stop` works. A further change of the roster could let it run, so the leader does not stop it. `docs/jobs.md` now says so |

## Three ports of regression scripts

The verdicts rest on the scripts and on the logs of their runs, in which each failed on 0.3.0 and passed on deae58c7. They were not run again. All three are accepted.

| Script | Change | Verdict |
|---|---|---|
| `paused_site_sends_without_bundle.py` | Before the bundle is moved back, `bundle.rename(bundle.with_name("mount-point"))` moves the empty stand-in away, which 0.6.0 writes to | A mount hides those files too. The trigger and the count of later updates are the same: 20 on 0.3.0, and 0 now |
| `shortened_job_discards_best_version.py` | The wait for a worse model ends at an AUC 0.005 below the best, in place of 0.02, and also needs `best["round_count"] < latest["round_count"]`. It prints the evaluations | The verdict compares round counts, so the size of the drop does not matter. The trigger was reached: round 18 was the best, and the job was shortened at round 50 |
| `shortened_job_loses_best.py` | `MIN_AUC_DROP` is 0.02, in place of 0.05 | The same number is the tolerance of the verdict, which is thus stricter. The trigger was reached, with 0.9057 against 0.9272, and the export kept 0.9272 |

## Not covered

A real block device; a veto by a hospital of 0.5.0; aggregator nodes between a slow hub and the leader; more than 12 jobs; power failures around `authority replace`, `authority adopt`, `certificate install`, `move-coordinator` and `resize-coordinators`.
