# Damage that made a computation raise was not named

**Found** by a model that read the [previous fix](data-set-damaged-under-the-daemon.md). It was shown in one process only: on real ones, the default head did not raise.

**Cause.** The checksums were verified after a computation had returned. Without privacy, a plug-in's exception skipped that in every round, so the site reported the plug-in and kept the data set. No update was sent.

**Fix.** They are verified after an exception too, which costs one CRC-32 of the arrays per failure.

**Test:** `test_damage_that_makes_a_computation_raise_is_named` in `tests/hospital/test_datasets.py`.
