# One site's failed device made every device count as unreachable

**Found** by an independent test of the key sources, by a model. The other devices answered calls about hospital 0 only after
their own timeout, and no round was saved.

**Cause.** One timeout opens the circuit breaker of the whole device, and only a reply to the probe closes it. The probe always
asked about the first peer.

**Fix.** A probe without a reply moves on to the next peer of the current roster.

**Cost.** Each call about the failed peer still opens the breaker for the duration of one probe.

**Test.** `test_device_that_hangs_about_its_first_peer_serves_the_others`.
