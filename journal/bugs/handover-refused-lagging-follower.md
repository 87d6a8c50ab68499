# A handover refused a follower that had just joined

**Found** when the benchmark of a long log failed in the tests, on a busy machine.

**Cause.** A replica votes, and shows as a follower, once it has the log up to its admission. A successor may lack at most 8 entries, and the leader checked that once, at the request.
Rounds go on during the copy, so a healthy follower can lack more at that moment. The simulation gives the same error after a short delay of a follower's disk; the original run was not kept.

**Fix.** The leader waits up to 20 s for a successor that only lags.

**Test.** `test_handover_waits_for_a_follower_that_lags_for_a_moment`.
