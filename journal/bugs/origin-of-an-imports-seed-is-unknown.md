# A fork does not know where an import's seed came from

**Open.** Found by [an independent check of the manual's caveats](../decisions/check-of-four-caveats.md#other-generators), by a model.

**How it showed.** `default_rng(list(os.urandom(16)))` in a Flower client's module gave equal numbers in two rounds. Beside a `.seed()` in the source, a fixed PyTorch seed of 64 bits gave other numbers in each round.

**Cause.** A fork inherits the import's generators, and reseeds only those that had no seed. A seed that the plug-in computes from entropy or the time looks fixed.
For PyTorch, [the seed's size and a search of the source](large-seed-counted-as-none.md) stand for its origin.

**Tried for PyTorch.** A prototype outside the worker recorded each return of `torch.Generator.seed` through `sys.setprofile`. It told the two generators apart in 3 of 3 runs.
But the hook made a loop of Python calls 4 to 6 times slower (0.09 to 0.14 s against 0.55 to 0.77 s), so a client that parses its records while it loads could exceed its timeout.
It also sees only one thread, and replaces a plug-in's own profiler. It was not adopted. The next attempt would install it only once a source with `.seed()` has been read.

**Not tried for entropy and the time.** Recording `os.urandom` misses any arithmetic on its result, and the clock. The general fix is to import twice, compare the generators' states, and use a new import for each call if they differ.
That doubles the load, and was not built.

**Tests,** both expected to fail, in `tests/learning/plugins/test_forking.py`: `test_generator_that_the_import_seeds_with_entropy_does_not_repeat_its_numbers` and `test_large_fixed_torch_seed_repeats_its_numbers_beside_a_call_of_seed`.
