# One site's broken uploads moved the leadership

**Found** by a model that followed earlier leads.

**Symptom.** All 11 hospitals were needed, and one site's proxy closed each connection that carried an upload. The leader changed 11 times in 75 s. Each change
lost a round that the status did not count.

**Cause.** The site was between two connections at the leader, to which it uploaded, and stayed connected at the others. The leader so blamed its own route.

**Fix.** A hospital that has opened a connection in the last 3 s counts as reachable.

The reproduction had already stopped showing the bug after other changes, for a reason that was not traced; the leader still miscounted, for under a second at a time.
So the fix was tried alone on release 0.3.0: no change of leader, and nine abandoned rounds counted. A simulated test of the handover itself passed without the fix, and was dropped.

**Cost.** None measured.

**Test.** `test_leader_counts_a_site_that_keeps_reconnecting_as_reachable`.
