# Upgrading 40 sites over days, and the way back

## Problem

The steps for 0.2.0 stopped every node at once. A site that came late was reported as not running, and one that had used
`data upgrade` refused every later job.

## Servers first

| Option | Result |
|---|---|
| Servers speak both protocol versions | Not built. Plans, manifests and the data path all changed, and a round needs one protocol among its members. |
| Sites first | No round runs until the servers follow, and nobody sees who is ready. |
| Servers first; an old site is an absent site | Chosen. Rounds run from `min_participants` on. |

An old hospital sends nothing until it gets a frame, and then answers the unknown version with one header. So coordinators
must send first, and they record the version in the first header of each connection. That needs nothing of the old release.

A data set of 0.1.0 records no label policy, and any job made with `--data` had one. Recording the defaults during
`data upgrade` would leave no way to correct them, and would not help sites that have already run it. Instead, no policy counts as
the defaults, and `data upgrade` can state other values once. That gave wrong results, and was [replaced](label-policy.md).

## The way back

Hospitals keep their data directories, so that no ledger and no version falls. That forbids new format versions for the
ledger and the version file. The old coordinators must then skip the round IDs that the hospitals have seen, which only
`padsum recover` does, and it acts only while the coordinators wait.

| Attempt | Result |
|---|---|
| Restore all, start all | The hospitals' entries are in a format that the old release cannot verify, so they veto nothing. A leader starts at round 77, the hospitals refuse it at round 87, and `recover` has nothing to do. |
| Restore one disk, start all | The same: when all three answer, the newest log counts as complete. |
| Restore all, start all but one and no hospital | They cannot rule out later rounds, and `recover` skips 100,000 IDs. Chosen. |

0.1.0 also refuses a ledger with a `test` split, so its sites set that table aside.

`tests/released/test_upgrade.py` runs both directions with each release's own source. `857656b.tar.xz` holds every stored format of
0.2.0, recorded before any changed: a finished job of 105 rounds, a sparse job in mid-run, a revocation and a site's own files.

## Files that operators type

142 variants of a federation file, a job file, `site.toml` and a link table, as editors and spreadsheets save them, gave no misread.
Each refusal named its line or key.

## From 0.4.0 to 0.5.0 by the manual alone

Both releases were installed with pip, and 14 separately enrolled hospitals ran as single daemons. One job had finished, and a private one was paused after 47 of 90 rounds.
One site was paused, four required approval, and one upgraded late. On `5fedb002`:

| Check | Result |
|---|---|
| Six exports, each from the cluster, the backup of 0.4.0 and its restore; two histories; predictions; a site's model and `sent` | Equal to those of 0.4.0 |
| 84 stored costs and 14 lifetime epsilons, after the continuation and after the restore | None fell |
| The printed continuation | 43 rounds, whitened |
| The commands, job keys and API calls of 0.4.0's manual; a rotation and a key server's move afterwards | Worked |

Wrong guess: the first run seemed to lower every lifetime epsilon by 0.03. The status of a running 0.4.0 counts its next upload, which that release gives back when it stops, so the stopped site is the baseline.

The manual lacked two steps. Approvals can take longer than the feature statistic waits, so the job must be paused for them. And restoring the backup from before the upgrade left the next job unwhitened,
because the hospitals had already released the statistic, so a second backup must follow it.
