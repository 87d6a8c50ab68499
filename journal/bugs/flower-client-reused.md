# One Flower client served a whole job

**Found** by an independent test of the clients, by a model. With a learning rate scheduler from `__init__`, the weights ended at 0.03, against 0.99 under Flower, and the job
was healthy. A client that calls Opacus in `fit` failed from its second round. 0.3.0 had the bug too.

**Cause.** padsum called `client_fn` once. Flower calls it for every message, and clients rely on that.

**Fix.** Each `fit` gets a new client from `client_fn`, with the same `Context`. An object, or a class or function without arguments, is still reused.
On 12 hospitals without privacy, a client with a decaying rate now ends at 0.980, against Flower's 0.981.

**Cost.** What `client_fn` loads is loaded in every round. State between rounds belongs in `context.state`.

**Tests.** `test_client_function_is_called_for_each_fit` and `test_context_state_outlives_each_client`.
