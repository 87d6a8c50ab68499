# A holder that was resumed without its disk repeated a grant

**Found by** an [independent check](../decisions/check-of-grants-and-nonces.md), by a model, which compared the manual's table with the code.

**How it showed.** The README said that a pad repeats only if both ends of its link are resumed with their disks. Its expected failure restored only the holder's memory.
With real key clients, a sender with its old disk and a holder with only its old memory released one pad for two plans.

**Cause.** The record of grants was in memory, and only a draw consulted the disk.

**Fix.** A holder appends to its draw counter after it has recorded a batch of grants, and before it sends them. A second run finds the longer file, and exits.

**Cost.** An fsync at the holder in each of the two stages, shared by the requests that arrive together. It was not timed. A holder whose disk fails or hangs grants nothing; it could not respond before either.

**Test.** `test_holder_whose_disk_has_moved_on_stops_before_it_repeats_a_grant`.
