# An old copy of the authority undid a coordinator's move

**Found** by an independent test of the operator's tools, by a model. After `member publish`, an old copy had the cluster's roster.
Its next `move-coordinator` wrote the former address of an earlier move into every coordinator's `node.toml`.

**Cause.** A copy adopts the roster, but bundles and certificates take their addresses from its own federation file.

**Fix.** `move-coordinator`, and `replace-key` or `certificate renew` for a coordinator, refuse if the two disagree, and print the earlier move. Repeating
that one is allowed, and updates the copy's bundles and certificates.

**Cost.** One more command on such a copy. `member remove` does not wait for it.

**Test.** `test_restored_copy_writes_no_address_that_another_copy_has_changed`.
