# The wait for absent hospitals grew while others dropped out

**Found** by an independent check on separate machines, by a model. With 12 of 40 hospitals down, the gaps between rounds rose to
9.4 s.

**Cause.** A wait that brings nobody back must not lengthen the next one, but every dropout that reconnected counted as a return.

**Fix.** Only a hospital that has missed an opening counts. Ignoring all returns had been tried, and made the lists too short
after brief outages. In the test, the longest gap fell from 6.5 s to 3.6 s, and its limit of 3.1 s was wrongly raised to 4 s.

**Second cause.** A wait that brought nobody back still counted as long as the links need for one round's key, 2.06 s, although their stock was ample.
That period now counts only while recent rounds have waited for key. The longest gap is 2.1 s, and the limit is 3.1 s again.
Four simulated schedules of 60 s (five dropouts per round, or outages for 20% of the time; empty or full pools) saved the same numbers of rounds and updates as before.

**Test.** `test_wait_for_absent_hospitals_does_not_grow_while_others_drop_out`.
