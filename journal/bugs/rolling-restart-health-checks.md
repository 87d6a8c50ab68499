# A rolling restart ended at one unanswered poll, and ignored a failed etcd member

**Found by** a test run on two cores, and by an independent test of the replication, by a model: with one etcd member paused, `padsum restart` stopped the rounds for 20 s.

**Cause.** `_wait_until` raised at the first poll without replies, and `_find_unhealthy` did not read a replica's `fault`.

**Fix.** Polls repeat until the timeout, and an etcd fault counts as unhealthy. With all coordinators down, `restart` and `handover` now fail after 15 s.

**Test.** `tests/operations/test_rolling_restart.py`.
