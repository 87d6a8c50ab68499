# An independent check of the upgrade, the operators' tools and the dashboard

A model that had not written the code ran unchanged programs as separate processes: 11 to 14 hospitals and 3 coordinators on five shared cores. Each trial ran once unless stated.

**One bug:** [after a job's update, 0.5.0 could not read a hospital's ledger](../bugs/job-update-made-ledger-unreadable.md).

| Trial | Result |
|---|---|
| All nodes from 0.5.0 to 0.6.0; a new import, jobs, a prune, a rotation and a removal; all back to 0.5.0; forward again; the commit, and a killed leader (three runs) | The bug, with `job update`. Without it, and after the fix, jobs went on, and ended jobs' models were equal in the cluster, the backup and a hospital |
| 40 queued jobs through a rolling upgrade in a random order, with killed backups, paused coordinators, prunes, and a leader that was killed during the commit; then a restore of all | Equal models from four sources, and an equal job list and budgets after the restore |
| Mixed releases, with either release's commands: a new disk at each coordinator, an added and a removed hospital, 3 to 5 to 3 coordinators, new keys, a renewal, `restart`, a restore and `recover` | Jobs went on. 0.5.0's `status` of a newer hospital showed the same bug |
| Imports during a private job of 0.5.0, with six forms of patient IDs, with and without stable IDs | No site refused the job. The four forms that were compared kept their split sizes |
| A module's and a Flower client's jobs through the upgrade, under both schemes | They finished. Under `graph`, so did new jobs, continuations and an evaluation after the commit |
| `--leave-behind`; 0.5.0's commands afterwards; a rotation and a new operator's key before the late sites upgraded | Old commands that read the roster name the cluster version. The late sites rejoined |
| 0.1.0 to 0.4.0 directly to 0.6.0: a continuation, a prune, a restore of the old backup, and `recover` | All went on. The old release's export equalled those of the cluster, the backups and a hospital; one of 0.1.0 has stored no model |
| `recover --accept-log`; a lowered epsilon through a kill of all nodes and a recovery, after the fix; `verify` of signed records that span both releases | As documented |
| 30 damaged files of a backup, one at a time | No wrong export and no traceback. `job list` omits an unreadable job's AUC and settings without saying why |
| The dashboard in Chromium: key shares after a pause, cohorts, refusals, a trunk, an evaluation, a late member, focus, a phone's width, mixed coordinators, a recovery | The figures matched the job list and the configured rates. A report's chart of noisy evaluations was not checked |

**Wrong guesses.** Sites refused a data set of 0.5.0 after the commit, but the harness had run 0.5.0's source with 0.6.0's version number. A Flower job paused because its import took over `training_s = 4` on the busy cores.

**Not tried:** key devices, hubs, expired certificates, `authority replace`, moved servers, and full disks.
