# `init` confirmed a key age that nobody had stated

**Found** by a review of the project's admitted limits, by a model. `padsum init` on the `authority/federation.toml` of 0.4.0 marked its default
`max_key_age_s = 600` as confirmed, and the hospitals started. Older key would silently void the expiry.

**Cause.** `init` took every input as typed by a person.

**Fix.** Releases 0.1.0 to 0.4.0 all wrote each key of a device's table, even the empty `peer_ids` and `peer_sae_ids`. `init` refuses an unconfirmed 600 in a table with all
of those keys, and names the line to add. I rejected the file's path as the sign, since files are copied, and a confirmation for every 600, which would refuse ordinary files.

**Cost.** A person who writes out all five keys, with 600, must confirm it too. One who deletes the empty keys from a stored table is taken to have read it.

**Test.** `test_init_does_not_confirm_a_default_that_an_authority_has_stored`.
