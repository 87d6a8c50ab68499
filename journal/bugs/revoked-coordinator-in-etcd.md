# A removed coordinator kept writing to etcd

**Found by** two independent tests by models, of the admitted weaknesses and of durability. Half a minute after
`member remove coordinator-2`, a value written at its etcd member was read at another. Separately, a follower whose
disk was full during a revocation let the revoked certificate connect for as long as its process ran.

**Cause.** etcd reads its revocation list only for new incoming connections. The coordinator wrote that list and the
roster once, and a new etcd member built its list from the roster on disk.

**Fix.** The revoked serial numbers are process state, like the revoked keys. A coordinator ends an etcd member that
started with other ones, so all members are replaced in a new generation that never lists the revoked coordinator. A
member starts only after its list is written. A failed write of the roster is repeated every second. Removing only the
revoked member through etcd's API was rejected: its open connections could still carry another member's ID.

The first version of this fix made `member remove` fail now and then: the new generation ended the term that was
committing the roster. The command now repeats its request at the next leader, for up to 60 s.

**Cost.** Revoking a coordinator, or replacing its key, pauses rounds like a failover.

**Tests.** `test_revoked_leader_is_disconnected_and_returns_with_a_new_key`,
`test_revocation_holds_on_a_full_disk_and_is_stored_later`.
