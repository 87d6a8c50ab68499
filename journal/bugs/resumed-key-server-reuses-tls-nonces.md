# A resumed key server reveals key that its first run has sent

**Open.** The manual named the risk, and called the case safe in its table. An [independent check](../decisions/check-of-grants-and-nonces.md), by a model, showed it.

**How it showed.** A real key server was forked as a snapshot. Its first run delivered a pad's copy. A relay without any key recorded that exchange, and sent the same request to the second run,
which had no such key and answered with a header. The XOR of both ciphertexts and that header was the start of the pad, about 100 bytes.

**Cause.** Both runs have the connection's TLS key and sequence number, and TLS 1.3 derives each record's nonce from those alone.

**An attempt, not kept.** The server encrypted a reply's keys again, with AES-CTR under a hash of the request's nonce and a new salt. The test then passed, and so did those of the key client, for 42 µs per 167 KB at each end.
But a repeated nonce also lets an observer change later replies, such as the order of their peers, so the header would need a tag too. That is a new layer of encryption, which needs its own review, and the table's gaps would stay.

| Design | What it leaves open |
|---|---|
| Refuse a replayed request | The refusal, or an alert, is known text under the same nonce |
| A connection per call, as before the commit | A snapshot during a call. With 5 s per request, such a round took 31 s instead of 15 s |
| Encrypt the keys in a reply again, under the request's nonce and a new salt | Devices and standard-only servers, whose replies ETSI GS QKD 014 fixes; and a hospital that is resumed too, whose requests then leak |
| Close all connections when the hypervisor reports a restore | A reply that is sent before the report is read; it depends on the hypervisor |

**Test.** `test_replayed_request_reveals_no_key_that_the_first_run_has_delivered`, expected to fail.
