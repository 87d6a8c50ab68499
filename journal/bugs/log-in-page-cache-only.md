# Entries in the page cache counted as stored

**Found** by an independent test of durability, by a model. The same fault at a restarted replica and in the scrubber was a lead from reading the code.

**Symptom.** A backup's fsync failed. The repeat found the entries in the page cache, synced nothing and moved the manifest. After a power
loss the whole backup was unusable.

**Cause.** A store trusted whatever it could read at its start, and the scrubber bypassed the cache for blobs only.

**Fix.** Opening a store syncs its last segment and its directories, then drops the cached pages and reads the device. Linux marks pages as clean after a failed fsync,
so the second step is what discards them. If the sync fails, a replica counts as unwritable and a backup fails. A backup also syncs its blob directories
before the manifest, and the scrubber reads segments past the cache.

**Cost.** Three fsyncs per start, and up to 258 per backup. The failure of a real device was not reproduced: the tests inject the error.

**Tests.** `tests/replication/test_unsynced_log.py`, and `test_backup_is_not_confirmed_before_the_entries_of_a_failed_run_are_synced`.
