# A resumed hospital took the reply to its first run's request

**Found by** an [independent check](../decisions/check-of-strict-tests-and-key-replies.md) of [the fix for replayed replies](replayed-key-reply.md), by a model.

**How it showed.** An unchanged key client was forked beside a real key server. The first run fetched a peer's pad, and the second drew a pad for another plan. A TCP proxy without any key
delivered the first run's request and the second run's ping, and dropped the other two TLS records. The second run took the peer's pad, which already masks that peer's upload, as its own new one, in two of two runs.

**Cause.** Both runs continue one TLS stream, so their records are interchangeable. The pong showed that a reply was new, but not which request it answered, and draws and fetches have the same reply format.

**Fix.** The header of each delivery has the SHA-256 of its request, and the client destroys one with another hash. The pong still lets only one run take a reply.

**Rejected.** Sending the request and the ping in one TLS record needs no new field. But two runs that encrypt different records under one nonce let an observer forge that direction of the stream, so only the server can say what it has read.

**Cost.** Two short hashes and 49 bytes per call, not timed. The field needs no cluster version: no reply is stored, hospitals of 0.5.0 ignore unknown fields in it, and a reply without it is accepted.
So a key server of 0.5.0 still allows the reuse, as it also forgets its draws.

**Test.** `test_reply_to_another_runs_request_gives_no_pad`, for all four pairs of calls.
