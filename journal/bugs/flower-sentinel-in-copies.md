# The sentinel stayed in a Flower client that then trained or predicted

**Found** by an independent test of the Flower adapter, by a model, before any release had it. A client that copied its state in `get_parameters`, or converted its model to half precision and back,
kept variances of 233 in `predict`, in `simulate_job`, and at hospitals with a job of 0.1.0.

**Cause.** The [search](flower-sentinel-saved.md) ran in the client that was used afterwards. It restored the tensor that it had overwritten, which a conversion had replaced.

**Fix.** A client that gets the job's tensors never searches. The search runs in a temporary process, as at `job start`, and also restores the layer's current tensor.
A fork was rejected, since it can use no GPU or thread pool. So was a second import in one process, which fails for top-level calls such as `set_start_method`.

**Cost.** One more load of the client per prediction or simulation.

**What remained.** A client that writes a new file in every call of `get_parameters` writes one with the sentinel. One that a simulation's `__main__` defines is searched in place.

**Tests.** `tests/learning/plugins/test_variance_search.py` and `test_variance_is_restored_after_a_conversion_to_half_precision`.

Since 0.5.0, [names and `tensor_roles`](../../docs/data-and-models.md#flower-clients) mark the variances, and no sentinel is written.
