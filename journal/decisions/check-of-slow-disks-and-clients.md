# Check of the slow disks' and the clients' fixes

By a model that wrote none of fff535c4, 37e21e4b, 6072f125, adb6ef88, a6d0aa51 and 17c4c654. It tested f16fb41a. Its own fixes have had no second check.

## Clients

| Run | Verdict |
|---|---|
| Two modules with `BCELoss`, trained on 0.5.0 and here | Both train, and 0.5.0's models predict the same values. The test of a differing loss passes |
| Six Flower servers under `simulate_job`, against the same server with real replies: draws from seeded NumPy and PyTorch generators, and single pushes with and without evaluations | Equal configurations in all six rounds. So had the three without a strategy, on Flower 1.20 |
| `data check` with "Negative for Pneumonia" in both orders, and 17 pairs of names | Right, except for ["not excluded"](../bugs/negative-for-class-was-inverted.md), which is fixed |
| Output fingerprints on two instruction sets | [A bug, fixed](../bugs/deep-module-was-refused-on-another-cpu.md) |
| A Flower server's draw without a seed | [A bug, open](../bugs/flower-servers-unseeded-value-differs.md) |

These ran without a federation.

## Slow disks

Real processes at an interval of 3 s, on three cores of an overloaded machine, with a preloaded library that delays fsyncs. Each cell is one run: saved rounds, and abandoned ones in parentheses.

| `striped`, exactly `min_participants` (11) hospitals | 0.5.0 | Now |
|---|---|---|
| All take 1.5 s, for 35 s | 8 | 6 |
| One takes 6 s, for 60 s | 5 (3) | 3 (2) |
| It takes 11 s, for 80 s | 0 (6) | 1 (5) |
| It has recovered, for 25 s | 1 (1) | 6 |

| `graph` on buffered key, 13 hospitals | Coordinators of 0.5.0 | Nine hospitals of 0.5.0 | Now |
|---|---|---|---|
| Two take 3 s, for 45 s | 15 | 14 | 10 |
| Five do, for 55 s | 2 (2) | 4 | 0 (4) |
| All have recovered, for 15 s | 5 | 7 | 4 (1) |
| One hangs, for 30 s | 9 | 10 | 10 (1) |
| It has recovered, for 15 s | 5 | 5 | 5 |

**Verdict.** The three commits hold: hung and spare slow sites were left out and returned, no daemon logged a traceback, and no sampled status blamed a healthy disk, at a load average of up to 125.
The stall with [needed slow sites](../bugs/needed-slow-disk-stalls-rounds.md) has other causes, and is open. One status during an attempt to fix it called 75 of 78 links dead; that was not followed.
