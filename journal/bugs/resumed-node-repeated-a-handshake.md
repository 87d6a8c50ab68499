# Two runs from a snapshot started the same TLS handshake

**Found by** a model, while it designed the [encryption of replies](../decisions/reply-encryption.md).

**How it showed.** A process and its fork, each with process ID 1 in a namespace of its own, sent the same ClientHello, key share included (OpenSSL 3.0.19). So a recording of the first run's
connection would be valid for the second. Before the commit, a new connection is all that keeps a hospital from taking its first run's pads. That replay was not run.

**Cause.** OpenSSL keeps its generator in the process, and reseeds it after a fork or after minutes. The kernel's reseeding after a restore does not reach it.
Earlier tests used a plain fork as a snapshot, which OpenSSL detects.

**Fix.** Each new TLS session of either side first adds 32 bytes from the kernel to that generator. etcd's TLS is its own.

**Test.** `test_two_runs_from_one_snapshot_start_different_handshakes`. It is skipped without the right to create a PID namespace.
