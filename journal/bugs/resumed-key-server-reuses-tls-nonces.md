# A resumed key server revealed key that its first run had sent

**Found by** an [independent check](../decisions/check-of-grants-and-nonces.md), by a model. The manual had named the risk, and called the case safe in its table.

**How it showed.** A real key server was forked as a snapshot. Its first run delivered a pad's copy. A relay without any key recorded that exchange, and sent the same request to the second run,
which had no such key and answered with a header. The XOR of both ciphertexts and that header was the start of the pad, about 100 bytes.

**Cause.** Both runs have the connection's TLS key and sequence number, and TLS 1.3 derives each record's nonce from those alone.

**Fix.** From cluster version 2 on, each reply on a socket is [encrypted again](../decisions/reply-encryption.md), under a key of its own.

**Still open.** The replies of ETSI GS QKD 014, and padsum's own until the commit. Both are fixed formats with TLS as their only protection. A connection per call would narrow the first case to
a snapshot during a call, at a handshake per request, and would not close it.

**Tests.** `test_replayed_request_reveals_no_key_that_the_first_run_has_delivered`, which is expected to fail only before the commit, and `tests/keys/test_reply_cipher.py`.
`test_standard_key_of_one_run_reveals_no_key_of_the_other` is expected to fail.
