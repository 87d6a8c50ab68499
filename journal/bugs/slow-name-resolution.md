# Coordinators behind slow or partly dead names

**Found by** a model's test of unusual environments, and by a model that read the journal for admitted weaknesses. While lookups took
5 s, a restarted coordinator never rejoined. Behind more than two dead addresses, no leader was elected.

**Causes.**

- A heartbeat's timeout of 2 s includes its connection, so each attempt cancelled its lookup and started another.
- etcd's own dial includes the lookup, ends 1 s after the election timeout, and tries a name's addresses in turn, 2 s each.
- A joining member compares the members' URLs, and looks up both names of each unequal pair, for up to 30 s in all
  (`ValidateClusterAndAssignIDs`). padsum replaced a learner after 20 s.

**Fix.** A lookup outlives its caller, and the next attempt takes its result. All addresses of a name are tried within 1 s.
etcd's transport honours `HTTPS_PROXY`, so it now dials host names through a relay process on loopback, which requires a password.
The relay dials the last lookup's addresses while the next lookup runs. With host names, a learner gets 30 s more.
On real processes, the cluster was healthy 90 s after a restart with lookups of 5 s. With six dead addresses it failed over in seconds.

**A failed attempt** extended the election timeout by 2 s for each silent address. With four dead addresses, the followers joined
after 50 s and an exit of etcd. With six, no leader was elected in 270 s. The relay also replaces the earlier extension for up to three
addresses, which slowed every election.

**Cost.** With host names, one more Python process per coordinator, and one more hop for etcd's traffic, inside its TLS. A learner
that runs but cannot join delays the next one for 50 s instead of 20 s. With slow lookups a join still takes those 30 s.

**What remained.** A join by snapshot can answer 6 s late, because of a race in etcd ([soak](../decisions/soak.md)). That matters only if
[no other member answers](restart-left-no-etcd-member-answering.md), and is an expected failure in `tests/replication/test_etcd_process.py`.
An experiment restarted a member on its own data after 2 s of silence. The slow joins then took 2.2 s at most (7 of 14) instead of 6.1 s (11 of 14). It was not adopted: that member
[already votes](../decisions/etcd-without-fsync.md) and runs without fsync, which is safe only because its data is never read again. It would also interrupt every join that is merely slow.

**Tests.** `tests/replication/test_etcd_relay.py`, `test_members_dial_names_through_a_relay_that_is_restarted`,
`test_name_whose_first_address_drops_packets_is_reached`, `test_lookup_that_outlasts_a_timeout_serves_the_next_attempt`.

The late join is now [a documented limit](../../docs/replication.md#limits).
