# A large fixed seed counted as none

**Found by** an independent test of [the forks' generators](fork-repeated-an-unseeded-generator.md), by a model, in a plug-in's real worker process.
`default_rng(2**127 + 5)` and `torch.Generator().manual_seed(0xDEADBEEFCAFEBABE)` gave new numbers in each `fit`. With 0.5.0 they repeated, so a split of the records from such a generator began to change with every round.

**Cause.** A seed's size was taken for its origin.

**Fix.** The worker records the entropy that NumPy takes from the operating system during the import, and reseeds only generators that have it.
`torch.Generator` is an immutable type, so its `seed()` cannot be recorded. A large seed there counts as none only if the plug-in's own source has a `.seed()` without arguments.

**What remains.** A plug-in that has both such a call and a fixed PyTorch seed of 48 bits or more loses that seed. A `seed()` in an installed package is missed, so that generator repeats, as with 0.5.0.
A profiling hook would see the call, but slow every import of PyTorch; it was not tried.

**Test.** `test_large_fixed_seeds_repeat_their_numbers`.
