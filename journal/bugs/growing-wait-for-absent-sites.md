# The wait for absent hospitals grew while others dropped out

**Found** by an independent check on separate machines, by a model. With 12 of 40 hospitals down, the gaps between rounds rose to
9.4 s.

**Cause.** A wait that brings nobody back must not lengthen the next one, but every dropout that reconnected counted as a return.

**Fix.** Only a hospital that has missed an opening counts. Ignoring all returns had been tried, and made the lists too short
after brief outages. In the test, the longest gap fell from 6.5 s to under 4 s.

**Test.** `test_wait_for_absent_hospitals_does_not_grow_while_others_drop_out`.
