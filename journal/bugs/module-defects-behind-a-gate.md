# Two defects of a module passed its checks

**Found by** an independent test of the clients, by a model. A layer that mixes records was accepted behind a gate that starts at 0. A module with functional dropout stayed random in evaluation mode, so `predict` differed between two runs.

**Cause.** Row independence was checked only at the initial parameters, and nothing checked that inference repeats.

**Fix.** The check also runs with noise of deviation 0.05 on the trained parameters, and there two runs in evaluation mode must agree. A gate that opens only further away still passes; under `vmap` it mixes no records.

**Cost.** Four more passes over a few random rows while loading.

**Tests.** `tests/learning/pytorch/test_checks.py`.
