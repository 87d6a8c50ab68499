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
