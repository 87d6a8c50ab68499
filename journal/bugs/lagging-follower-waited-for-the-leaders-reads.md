# A lagging follower waited for the leader's hung reads

**Found by** a seeded simulation test, after the acknowledgement of stored closes had changed its trace.

**How it showed.** The leader's reads hung. One follower stopped just after it had acknowledged an entry that the other, slower one still lacked. No round was saved in the test's 20 s.

**Cause.** The leader dropped an entry's blobs from memory at its commit. The slower follower had to fetch them before it could acknowledge the next entry, and the leader could only read them from its disk.
Failed reads had the same effect. The first guess, that a save waited for the hospitals' acknowledgements, was wrong: no further round was even closed.

**Fix.** Each replica keeps the blobs of its latest proposals in memory, at most 32 and 16 MiB. They answer a peer's fetch if the read fails, or has taken 0.5 s. The disk still comes first, since that read finds damage.
A first version also answered backups from memory, which hid the failed reads from them, as an existing test showed.

**Cost and limit.** Up to 16 MiB per coordinator. A follower that lacks more than that still needs a replica whose reads work, which is a known issue.
Its expected failure sets the limit to 0 bytes, as for a larger blob, and passes without the read fault. Stopping the follower for 33 rounds did not isolate the issue: that test failed with working reads too.

**Tests.** `test_lagging_follower_gets_recent_blobs_although_the_reads_of_the_leader_fail` makes the follower lag on purpose. `test_rounds_do_not_wait_for_the_reads_of_one_disk` is unchanged.
