# A data set that was damaged under a running daemon entered every round

**Found** by an independent test of the admitted limits, by a model. Half of a site's train features became random bytes on disk. Its updates were in 20 of 20 rounds, and no status had a problem.

**Cause.** The arrays are memory maps, whose checksums were verified only at the load. Clipping per patient kept the sum's norm plausible.

**Fix.** A job's first computation verifies the arrays before it binds patients, and every computation that reads them does so afterwards. The files' lengths are checked first,
since reading a truncated map kills the process. The site then refuses with a fixed text, withdraws the data set, names the file in its own status, and loads it again once it is repaired.
A data set without stored checksums gets them at the load.

A verified copy in memory was rejected: kept images can exceed the memory, and plug-in processes map the files themselves. A periodic check would let rounds pass between two checks.

**Cost.** One CRC-32 of the arrays per computation, except where the default head's training rounds reuse one result. Images are included only for a model that can read them.
With privacy, an opaque plug-in has a fixed duration, which a check after a late result could exceed and so reveal. At first the check came only before that call, so damage during it was sent once.
It now also follows the call. The deadline leaves it twice the time of the first check, which matters only if that exceeds a twentieth of `training_s`. Damage becomes known only at the end of the fixed duration, since an earlier refusal would show when the call has ended.

**Tests:** `test_damaged_data_set_is_withdrawn_until_it_is_repaired` and the two after it, in `tests/hospital/test_datasets.py`.
