# A burst of connections at one port ended handshakes at another

**Found** by a test of this project that failed once on a busy machine.

**Cause.** When descriptors ran short, each new connection replaced the process's oldest one without a certificate. A member's handshake became the oldest
while the dashboard's port was still accepting its backlog.

**Fix.** The listener with most such connections loses its oldest. It costs nothing. The test that failed is unchanged.

**Test.** `test_burst_at_the_plain_port_ends_no_handshake_at_the_tls_port`.
