# A roster change froze a server whose disk hung

**Found by** an independent test of the replication, by a model. A key server whose fsync hung served at the full rate until
`padsum member remove`, after which no round was saved. A follower went from "disk stalled" to "unreachable".

**Cause.** Key servers and coordinators wrote `roster.json` on the event loop, and coordinators repeated a failed write every second.

**Fix.** A roster applies at once, and `RosterWriter` stores it in a thread, one write at a time. The [reply](roster-confirmed-before-its-write.md) to a delivered roster,
a key server's start and each server's stop wait for the write.
The same test now saves 31 rounds in 30 s, as without the fault.

**Cost.** A server that crashes before the write ends starts with its previous roster until another node delivers the later one, as with a full disk.

**Test.** The `hung_disk` tests in `tests/key_server/test_application.py` and `tests/coordinator/test_rosters.py`.
