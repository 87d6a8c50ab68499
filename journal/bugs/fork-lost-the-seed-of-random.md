# A Flower client's `random.seed` was lost

**Found by** an independent test of the clients, by a model. A client that seeds `random` at its import and shuffles its records in `client_fn` had 33 different splits in 33 calls, and so trained on its held-out records.

**Cause.** Python reseeds `random` in the child of a fork. Flower imports the module anew for each message.

**Fix.** The fork restores the generator, which then gets a new seed before `fit`, like those of NumPy and PyTorch.

**Cost.** None.

**Test.** `test_python_generator_keeps_its_seed_until_fit`.
