# A resumed hospital took a recorded reply as new pads

**Found by** an [independent check](../decisions/check-of-snapshots-and-links.md), by a model.

**How it showed.** An unchanged key client was forked beside a real key server. A TCP proxy without any key recorded the first run's reply, and played it to the second run, which drew
for another plan. All 11 pads were the same, in 0.5.0 too. Without the replay, none was.

**Cause.** A snapshot has the TLS state of its WebSockets, and nothing in a reply depended on its request. The rule of one draw per plan holds at the server, which never saw the second request.

**Fix.** Each draw and fetch is followed by a ping with 16 random bytes, and its reply counts only if the next message is that pong. A server continues a TLS stream only once, so only one run gets it.
A nonce in the reply's header would have needed a new field. Key servers of 0.5.0 answer the ping as they are.

**Cost.** One more small frame each way per call, without another round trip. That was not timed. The nonce is only as new as the kernel's random bytes after a resume.

**Test.** `test_replayed_reply_of_a_key_server_gives_no_pad`.
