# A shrinking trusted files that no one had read

**Found** by an independent test of [the fix for resizing](resizing-left-rounds-on-too-few-disks.md), by a model. Release 0.5.0 has it too.

**Symptom.** Two of five coordinators had damaged aggregates, which five tolerate. `resize-coordinators 3` succeeded, and said that the other two directories could be deleted.
One disk failure then lost 9 of 9 aggregates.

**Cause.** The change waited only for damage that a read had found. The scrubber reads 2 MB/s on average, so its last pass over 100 GB can be 14 hours old.

**Fix.** Once a shrinking is requested, each remaining replica rereads its log and blobs from the device. It reports the entries that it has yet to read, and its unreadable files,
as missing, so the existing wait applies. That needs no new field. A growth needs no such pass, since the new disks verify all that they copy.

**Cost.** A shrinking takes one pass at up to 50 MB/s: at least 2,000 s for 100 GB. Rounds go on. A remaining replica of 0.5.0 makes no pass, and a leader of 0.5.0 awaits none.

**Tests.** `test_shrinking_waits_for_the_repair_of_damage_that_no_read_has_found` in `tests/replication/test_backfill.py`. The next test there covers an empty log, on which a first draft would have waited forever.
