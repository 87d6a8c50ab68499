# Coordinators behind slow or partly dead names

**Found by** a model's test of unusual environments, and by a model that read the journal for admitted weaknesses.

**Lookups of 5 s.** A restarted coordinator stayed unreachable. A heartbeat's timeout of 2 s includes its connection, so
each attempt cancelled its lookup and started another. A lookup now outlives its caller, and the next attempt takes its
result. The coordinator then connects to its peers, but stays `joining`: etcd's own dial includes the lookup, and ends 1 s
after the election timeout. That part is open. The other coordinators keep saving rounds.

**More than two dead addresses before a live one.** etcd dials them in turn, 2 s each, and padsum extends the election
timeout for three addresses. An attempt probed the addresses and extended it by 2 s for each silent one. On real
processes with four dead addresses, the followers joined after 50 s and an exit of etcd. With six, no leader was elected
in 270 s. The attempt was removed.

**A join by snapshot** can still answer 6 s late, because of a race in etcd ([soak](soak.md)).

**Tests.** `test_lookup_that_outlasts_a_timeout_serves_the_next_attempt`. The three open cases are expected failures in
`tests/replication/test_etcd_process.py`; the first two check only the timeout that padsum gives etcd.
