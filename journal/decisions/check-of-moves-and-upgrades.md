# Check of moves, upgrades and restores

An independent test of the operator's tools, by a model, on unchanged daemons with 11 to 14 hospitals, mostly at deae58c7. It found no lost round and no violation.
Progress means that every running job saved two further rounds. Each trial ran once, unless it says otherwise.

## Bugs

All are fixed. The first five failed in at least two runs on real processes, passed without the trigger, and passed with the fix.

- [A retired coordinator kept the dashboard](../bugs/retired-coordinator-kept-the-dashboard.md)
- [A file with a future time blocked device key](../bugs/future-file-time-blocked-device-key.md). The record was prefilled to its limit, and the file's time set.
- [A rotation blocked the join of a moved server](../bugs/rotation-blocked-the-join-of-a-moved-server.md)
- [A finished job without a model was running](../bugs/finished-job-without-a-model-was-running.md)
- [A new leader forgot an accepted enrolment](../bugs/new-leader-forgot-an-accepted-enrolment.md)
- [`join` refused a generated etcd key](../bugs/join-refused-a-generated-etcd-key.md)
- [The commit advised an option that it lacks](../bugs/commit-advised-an-option-that-it-lacks.md)

## What held

| Trial | Result |
|---|---|
| Rolling upgrade from 0.5.0 of five coordinators, an aggregator and 12 hospitals with seven jobs: once with mock key devices, once with an opaque plug-in. Leaders and operators of both releases, a prune, `--leave-behind`, a failover and a restart of all | Progress after each step. The site that was left behind returned. `verify` found no violation |
| `cluster-version` with two of five coordinators, with none, and just after a restart of all | It named the unknown nodes or failed, and the commit changed nothing |
| The release installed under running servers of 0.5.0, eight commands, `restart`, the commit, and then a restore of a backup from before the commit | `recover` kept cluster version 2, and the three printed continuations ran |
| An upgraded authority with nodes of 0.5.0: additions, a new key, growth, rotation, renewal, shrinking, a move, a count, backups and a restore across the releases. Two runs | Progress after each |
| A passphrase, and servers on read-only mounts: a renewal, three rotations, a move, resizing both ways, restarts and empty disks | Without the passphrase nothing changed, and no plain key appeared. `certificate list` named the uninstalled renewals |
| 20 moves of coordinators and key servers to other hosts, with a dead, paused or late old machine, a dead peer, absent hospitals, a rotation, a renewal or `--offline` | Progress once enough hospitals ran. Each old machine that ran exited within 45 s. An audit of signed records found no violation |
| `recover --discard-job` while the only holder of the models was stopped | A new job ran. After the holder's return both earlier models exported, and the warnings ended |
| Restores of backups that lack the files around a prune, three runs | The job returned to the last model that could be rebuilt. If the backup had the prune, `restore` named the export of the earlier model. No given-up file awaited repair |
| `audit/` on a frozen ext4 across a SIGTERM and a restart | The chain was whole, and `verify` named lost events. The new process continued from the last stored line. A network file system was not tried |
| 16 jobs queued before the feature statistic, with four kills of the leader | All finished, and each later one had the first job's statistic |
| Those 16 `api.start_job` calls, 11 of them interrupted and repeated, half of them inside an event loop | 16 jobs |
| Personal dashboard tokens through a removal, a rotation, a renewal and two key replacements | Each ended exactly as the manual says |

## Seen, and left

- At a rotation, two threads of a coordinator can compete for its bundle's lock. One logs "cannot install the roster's certificates ... in use by another process"; its loop retries. Two runs.
- A paced job with a plug-in "lacks hospitals" in the status while all of them are training.
- A moved key server exits with code 1, and a moved coordinator with 2.
- uvloop logged "Fatal error on SSL protocol" with a traceback twice, for a closed connection, without any effect on rounds.

Not tried: upgrades with PyTorch or Flower, full disks during a move, `--accept-loss-from`, and the warning of `recover` with two backbones.
