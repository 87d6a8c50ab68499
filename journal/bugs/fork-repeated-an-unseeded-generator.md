# A Flower client drew the same batch in every round

**Found by** an independent check of the connectors, by a model. A client with `generator = np.random.default_rng()` in its module had one batch in four rounds.

**Cause.** Each fork inherits the generator's state, and only the global generators got a new seed.

**Fix.** The worker looks once for NumPy generators whose seed is from the operating system, which shows in its size. Each fork gives them new entropy before `fit`.
A generator with the client's own seed repeats, as it does where Flower imports the client for each message.

The state of a `random.Random()` does not show whether it had a seed, so the worker records the calls of `seed` during the import.

That took a copy of a seeded one for unseeded, which an independent test of the clients, by a model, found. `setstate` is now recorded too.

A `torch.Generator` is reseeded if it has the default seed, or one of 48 bits or more, as from its `seed()`. The garbage collector does not track it, so the search follows the references of tracked objects.

**What remains.** Large fixed seeds counted as none, [until a later fix](large-seed-counted-as-none.md). Where the import is repeated for each call, a `torch.Generator` with the default seed repeats, as it does under Flower then.

**Tests.** `test_only_seeded_generators_of_the_import_repeat_their_numbers` and `test_only_seeded_python_generators_of_the_import_repeat_their_numbers`, and the two after them.
