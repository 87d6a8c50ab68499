# Before the commit, a slow key server tripled a round's time

**Found by** an [independent check](../decisions/check-of-grants-and-nonces.md), by a model.

**How it showed.** With 5 s per request, a round took 31 s before the commit of cluster version 2, 15 s after it, and 10 s in 0.5.0.

**Cause.** Each of a round's three calls needs a new connection until the commit. It opened a WebSocket there, whose upgrade is a request of its own.

**Fix.** Such a call is one POST, which key servers of 0.5.0 answer too. The same run then took 15.4 s per round (12 hospitals, one run). The third call is the price of the [two stages](../decisions/pads-after-values.md).

**Test.** `test_key_arrives_only_on_new_connections_until_the_cluster_version_is_committed`.
