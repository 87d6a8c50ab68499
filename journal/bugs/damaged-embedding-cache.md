# A damaged cache gave wrong features in every later import

**Found** by an independent test of the researcher's tools, by a model. 512 zeroed bytes in `cache.sqlite` moved features by 2.6
deviations.

**Cause.** SQLite has no checksums, and the rows had none.

**Fix.** Each row carries its key and a checksum, and a damaged one is embedded again. A file that fails SQLite's integrity check
is deleted.

**Cost.** The cache has format 4, so the first import after the upgrade embeds everything again. Each import reads the whole cache
once more.

**Test.** `test_damaged_cache_is_rebuilt` in `tests/datasets/test_misread_input.py`.
