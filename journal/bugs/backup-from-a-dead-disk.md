# A backup failed if one follower's disk was dead

**Found** by an independent test of the core, by a model.

**Cause.** The backup chose one source by asking for the last entry, which a replica serves from memory, and had no fallback when the copy then failed.

**Fix.** It tries each coordinator for the whole copy, and continues where the previous one failed. An error of its own disk still ends it at once.

**Test.** The `dead disk` case of `test_backup_copies_from_another_coordinator_if_the_followers_cannot_serve_it`.
