# Five seconds of status 503 stopped training for ten minutes

**Found** by an independent test of the key sources, by a model. The device's default key size was 128 bits.

**Cause.** Refused draws reduce the requests to the default size. The client then rejected its own reduced limit as below 256
bits, and drew nothing that could have ended the reduction. The reduced size also capped the replies with the peer's keys.

**Fix.** The reduced size is the smallest multiple of the default that makes a usable key. Replies to `dec_keys` are capped by the
advertised size.

**Test.** `test_default_key_size_below_the_minimum_survives_refused_draws`. The cap on replies has no test of its own.
