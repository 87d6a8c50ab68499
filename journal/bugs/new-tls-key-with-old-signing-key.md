# A running daemon mixed its new TLS key with its old signing key

**Found** as a lead by an independent test of the membership commands, by a model.

**Cause.** A daemon reloads its TLS files for each new connection, so that a renewal needs no restart, but reads its signing key once.
After `padsum join` with a replaced key it could connect again, and sign with a key that the roster no longer lists.

**Fix.** A hospital or coordinator compares its signing key with the bundle's every 2 s. After a change it stops as on SIGTERM, and
exits with code 1, so that its supervisor starts it with both new keys.

**Cost.** A daemon without a supervisor must be started again, as the documented steps already said.

**Test.** `test_daemon_exits_instead_of_using_a_new_tls_key_with_its_old_signing_key`.
