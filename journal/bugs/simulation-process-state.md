# A simulation's trace depended on earlier tests

**Found** by CI, in `test_trace_depends_only_on_the_seed`. An independent reading of the tests, by a model, gave the cause.

**Cause.** `transport/sessions.py` keeps the peers' certificate expiry times per process. A test with real TLS handshakes filled
them, and a later simulation in the same worker relayed them in its frames. The fresh process of the comparison had none.

**Fix.** Each simulation replaces all process-wide state that frames can carry: the expiry times, the peers' protocol versions, the
revoked keys and the traffic counters. A search for mutable module-level variables found two more, which hold only live
connections. The product is unchanged, since a node is one process.

**Test.** The same test now fills the expiry times first. It then fails every time without the fix.
