# A running hub took part with its replaced TLS key before it exited

**Found** by an independent test of the operator's tools, by a model. In 6 of 8 key replacements in a running hub's bundle,
rounds were abandoned with "manifest MAC is invalid". In one other run, a healthy link was quarantined for 60 s; that was not reproduced.

**Cause.** The [earlier fix](new-tls-key-with-old-signing-key.md) polls the signing key every 2 s, but a new connection loaded the new TLS key at once.

**Fix.** A daemon with a signing key pins its certificate's public key at its start, and reloads only certificates for that key.
Key servers, aggregators and a key device's own credentials have no signing key, and still load a new key without a restart.

**Cost.** None: the daemon is refused for the 2 s until it exits.

**Test.** `test_daemon_with_a_signing_key_loads_a_renewal_but_no_new_tls_key`.
