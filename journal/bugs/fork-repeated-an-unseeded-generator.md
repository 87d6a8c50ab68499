# A Flower client drew the same batch in every round

**Found by** an independent check of the connectors, by a model. A client with `generator = np.random.default_rng()` in its module had one batch in four rounds.

**Cause.** Each fork inherits the generator's state, and only the global generators got a new seed.

**Fix.** The worker looks once for NumPy generators whose seed is from the operating system, which shows in its size. Each fork gives them new entropy before `fit`.
A generator with the client's own seed repeats, as it does where Flower imports the client for each message.

The state of a `random.Random()` does not show whether it had a seed, so the worker records the calls of `seed` during the import.

**What remains.** A fixed NumPy seed of 96 bits or more counts as none. A `torch.Generator` always counts as seeded: its default seed is a constant, and a call of its `seed()` leaves no trace.

**Tests.** `test_only_seeded_generators_of_the_import_repeat_their_numbers` and `test_only_seeded_python_generators_of_the_import_repeat_their_numbers`.
