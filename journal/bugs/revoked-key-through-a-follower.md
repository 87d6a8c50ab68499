# A revoked hospital key got a session through a follower

**Found by** an independent test of the hospitals' side, by a model. A follower was down during `member replace-key`. After
its restart it relayed the old key to the leader, which sent it the newest models. With a full disk that never ended.

**Cause.** Only the TLS endpoint checked the key, against its own log's roster. The leader sent rosters to aggregator
nodes, but not to the aggregators inside coordinators.

**Fix.** An aggregator passes the digest of the hospital's key with each session request. The leader checks it, and checks
all sessions again after a roster change. Every coordinator sends its latest roster on every link before it announces a
term, and its own aggregator uses that roster instead of the log's.

**Cost.** One optional field in each of two link messages.

**Test.** `test_leader_refuses_a_revoked_key_that_an_aggregator_with_an_older_roster_relays`.
