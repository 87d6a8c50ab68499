# A server confirmed a roster before it had stored it

**Found** by an independent test of an earlier fix, by a model. With an fsync of 2.5 s, `member remove` exited without a warning. The key server was then killed, and restarted with the removed site as a member.

**Cause.** Once the write ran in a thread, the reply waited only 1 s for it.

**Fix.** Key servers and coordinators reply after the write. Other requests are served meanwhile.

**Cost.** With a hung disk, the command waits for its own timeout.

**Test.** The `hung_disk` tests in `tests/key_server/test_application.py` and `tests/coordinator/test_rosters.py`.
