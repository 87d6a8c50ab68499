# Check of the core during an upgrade under faults

An independent test by a model, on unchanged daemons behind recording proxies, with 18 hospitals on six saturated cores. It found no lost round, wrong sum, reused key or leak, and [one stall](../bugs/handshakes-before-the-commit-lost-rounds.md).

## Method

The history checker decodes each upload from the delivered key, and checks P1 to P7, job commands, consent, ledgers and liveness. It detected all 33 errors that were planted in one record. This check added:

- **Upgrades.** A federation of 0.5.0 gets the new release in a seeded order, several nodes per fault episode. The commit of cluster version 2 runs during an episode too.
- **Old disks at all coordinators**, after which the real ones return. No loss is accepted.
- **A lost feature statistic.** Its repeat must have the same list and the same decoded uploads.
- **Stricter rules.** No model is stored from after a refusal, each site ends with the last model of every job, and each aggregate is on a majority whenever all replicas follow.

The checker had one gap: with the graph scheme and buffered key it decoded no upload, and passed. It now decodes those, and fails a run in which it compares under 80% of the aggregates.

## Runs

The first runs were on c7c8f7b4, up to three at once. The reruns and seed 9110 followed the fix.

| Seed | Mix | Saved rounds | Faults | Result |
|---|---|---|---|---|
| 9101 | Standard calls, power failures, prunes | 106 | 9 | The checker awaited a site that had refused both of its running jobs |
| 9102 | Five coordinators, 8 hubs, link faults | 139 | 16 | Passed |
| 9103 | Upgrade with standard calls, a recovery before the commit | 168 | 24 | Outdated rule: a [recovery](../../docs/replication.md#forced-recovery) ends a queued job that has started in the lost entries |
| 9104 | A lost statistic, old disks at all | 475 | 21 | Passed |
| 9105 | Upgrade with two sites left behind, power failures, many jobs | 396, then 463 | 26, then 29 | The stall. The checker also awaited the exit of a key server that had been down during its move. The rerun passed |
| 9106 | Graph scheme, standard calls, power failures | 83, then 155 | 22, then 24 | No round for 90 s while other runs starved the proxies: a link probe measured 5 KB/s. The rerun passed |
| 9107 | 135 jobs, 16 hospitals, resizing, prunes | 484 | 17 | One job rightly waited, with 9 consenting sites |
| 9108 | Upgrade with standard calls and 8 hubs, recoveries and restores | 252 | 20 | Passed |
| 9110 | Five coordinators, 6 hubs, aggregators, only private jobs, link faults | 271, then 425 | 32, then 35 | The checker read a model file during its own copy of that disk. The rerun passed |

No rule on P1 to P7 failed otherwise. Seeds 9101, 9103 and 9107 were not run again.

## Not tested

Forty hospitals, lying nodes, memory snapshots, third-party devices, and hospitals that join. A site's charge for a round that the log has lost may still be 3% below its logged bound.
