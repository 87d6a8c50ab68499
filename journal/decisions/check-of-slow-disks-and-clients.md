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
