# A large built-in head took 22 bytes per parameter, not 13

**Found by** an independent test of large jobs, by a model.

**How it showed.** With 40 million parameters, each hospital peaked at 22.3 bytes per parameter, and each follower at 25.8. So did 0.5.0.

**Cause.** The step converted the whole sum to float64, kept it while it expanded the weights, and copied those twice. The first guesses were a checkpoint and the stored model; `tracemalloc` in one hospital showed the step.

**Fix.** The sum is folded in chunks and then released, and the weights are expanded and clipped without a copy. Hospitals peak at 14.3, and followers at 19.3.
A chunk ends only between values, so the bits are unchanged: 36 jobs of up to 9 million parameters gave the same parameters before and after.

**Tests.** `test_step_of_the_builtin_head_allocates_only_two_arrays_of_its_size` in `tests/learning/test_large_models.py`, and `test_folded_values_have_the_same_bits_for_any_chunk_length` in `tests/learning/test_head.py`.
