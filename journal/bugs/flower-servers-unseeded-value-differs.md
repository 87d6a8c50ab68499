# A value that a Flower server draws without a seed differs between hospitals

**Open.** Found by an independent test of the clients as a lead, and confirmed by [a check of its fixes](../decisions/check-of-slow-disks-and-clients.md); both by models.

**How it showed.** A server put `np.random.random()` into the configuration, drawn at its import, in its main function or in `configure_train`. Two hospitals' worker processes got different values for round 2. Flower sends every node the same.

**Cause.** Each hospital runs the server itself. `job start` signs only the values that differ from a replay in its own process, which shares the draws of the synthetic runs.

| Attempt | Result |
|---|---|
| Compare with a second run of the server, after reseeding the generators | Implemented, and dropped. It fixed two of the three cases, but not the draw at the import. A random run name then counted as a schedule, so `job start` refused a server that has one and fails with synthetic replies, which trains today. The server's side effects also occur twice |
| Seed the generators alike at all hospitals before the import | Rejected on paper. It misses `default_rng()` and `secrets`, and a client that is not forked would draw predictable noise |

**Test.** `test_hospitals_get_the_same_value_if_the_server_draws_it_without_a_seed` in `tests/learning/plugins/test_flower_schedule.py`, as an expected failure.
