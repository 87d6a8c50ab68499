# A `client_fn` that runs once per process never trained

**Found** by an independent test of [an earlier fix](flower-client-reused.md), by a model. With `multiprocessing.set_start_method` in `client_fn`, every `fit` failed.
The private job spent its budget on noise, and was healthy. 0.3.0 trained that client.

**Cause.** The fix called `client_fn` repeatedly in one process. A deployed Flower starts a process for each message.

**Fix.** The first client is kept until a second call succeeds, and is reused meanwhile, as in 0.3.0. The same job now reaches a mean weight of 0.88 instead of -0.04, where 1 is the optimum.

**Cost.** Two clients exist at once, for one round. A later independent test, by a model, showed that a client with an exclusive file lock then blocks its successor.
That is an expected failure of `test_client_in_a_reference_cycle_is_freed_before_the_next_one`. The fix stays, since the earlier bug spent a budget on noise.

**What remained.** Such a reused client has stale state again, if it relies on a new scheduler. A process for each `fit` was not tried: it would lose `context.state`,
and change the timing that hides slow records.

**Tests.** `test_client_function_that_runs_once_per_process_trains`, and the expected failure after it.

Since 0.5.0, each `fit` of a `client_fn` has [its own process](../../docs/data-and-models.md#flower-clients).
