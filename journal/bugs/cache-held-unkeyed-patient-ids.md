# The cache held an unkeyed hash of each DICOM patient ID

**Found by** an independent test of the privacy promises, by a model. Trying all numbers of seven digits recovered 40 of 40 IDs from a data set's directory, also those of removed patients.

**Cause.** A cache row kept the ID's SHA-256 beside the features, so that a repeated import need not read the header.

**Fix.** Format 5 has no such field, and an import reads the header again. It rewrites and vacuums a cache of format 4, and drops an older one under `secure_delete`. Without that pragma the
rows stay in free pages, which Debian's build of SQLite hides by its default. With caches that 0.2.0, 0.4.0 and 0.5.0 had written, one import took the recovered IDs from 40 to 0.

**Cost.** One header per cached DICOM file. An earlier cache keeps its hashes until the next import.

**Tests.** `test_data_set_holds_no_unkeyed_hash_of_a_dicom_id` and `test_cache_of_format_4_is_reused_and_loses_its_hashes_of_ids`.
