# A deep module was refused on another instruction set

**Found by** an independent test of the clients as a lead, and confirmed by [a check of its fixes](../decisions/check-of-slow-disks-and-clients.md); both by models. No release had it.

**How it showed.** One machine computed the output fingerprint with its own instruction set, and with PyTorch, oneDNN and MKL limited to SSE4. The tolerance is 1e-3, so a site with the job's own code could refuse it.

| Encoder | Difference before | After |
|---|---|---|
| 16 convolutions with instance normalization | 4.5e-5 | 0 |
| 30 | 8.3e-4 | 0 |
| 36 | 3.0e-3 | 0 |
| 60 | 0.28 | 0 |
| 30 with group normalization, or 16 residual blocks | 2e-7 | 2e-7 |

**Cause.** With pseudorandom weights, each such layer amplifies the rounding errors of float32.

**Fix.** If a change of the inputs by a millionth moves the fingerprint by a hundredth of the tolerance, a float64 copy of the module computes it. Both results differ only by rounding, so sites need not decide alike.
Every module costs one more pass over the five inputs.

| Rejected | Why |
|---|---|
| A tolerance that follows the measured sensitivity | At 60 layers, it would accept any code |
| float64 for every module | The copy triples the memory of a large frozen encoder |
| A threshold of a tenth of the tolerance | At 24 layers, float32 and float64 differed by up to five times the measured change, which left little margin |

**Not covered.** A module that cannot be copied, or fails in float64, keeps the float32 result.

**Tests.** `test_deep_module_is_compared_regardless_of_its_rounding_errors` and `test_deep_module_that_needs_float32_is_accepted` in `tests/learning/pytorch/test_code_fingerprints.py`.
