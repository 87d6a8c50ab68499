# A long job name outside ASCII had no TensorBoard run

**Found by** an independent test of the clients and connectors, by a model.

**How it showed.** For a name of 120 Chinese characters, `history --tensorboard` failed with "File name too long".

**Cause and fix.** The name was cut to 100 characters, which can be 400 bytes. It is now also cut to 220 bytes, before the revision's suffix.

**Test.** `test_long_name_outside_ascii_has_a_run_per_revision` in `tests/api/test_tracking.py`.
