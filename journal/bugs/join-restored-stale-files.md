# `padsum join` restored a replaced token and an earlier certificate

**Found** by an independent test of the operator's tools, by a model. After the `join` that [a move](enrolled-coordinator-could-not-move.md) prescribes, a removed
operator's dashboard token worked again. Renewed coordinators were back on their first certificate, or refused it as expired.

**Cause.** `join` copied every file from the bundle beside the authority, and `certificate renew` skipped bundles without a private key.

**Fix.** A repeated `join` keeps the installed token, and a later certificate of the same key. `certificate renew` updates those bundles too.

**Cost.** A new token must be copied to each site; `join` does not deliver it.

**Test.** `test_repeated_join_keeps_the_token_and_the_renewed_certificates`.
