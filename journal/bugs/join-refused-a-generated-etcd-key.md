# `join` refused a moved coordinator whose keys `init` had generated

**Found by** an independent test of the operator's tools, by a model. It first looked like a fault of the test, which had imitated a site's own keys by deleting the authority's copies.

**How it showed.** `move-coordinator` advised `padsum join` for a bundle without keys, and that failed with "etcd-tls/certificate.pem does not certify the key in tls/private-key.pem".

**Cause.** `join` expected one key in both certificates, as after a request. `init` generates a second one for etcd.

**Fix.** `join` takes the bundle's etcd key if the TLS key is not the certified one.

**Test.** `tests/operations/test_moved_coordinator.py`.
