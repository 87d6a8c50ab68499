# Two Flower servers gave a hospital other values than under Flower

**Found by** an independent test of the clients, by a model, which compared each round's configuration with that of the same `ServerApp` with real replies. Both repeated on 12 real hospitals, without a warning.

| How it showed | Cause | Fix |
|---|---|---|
| After `np.random.seed(3)`, a `configure_train` that draws a shared seed gave the server's value only in round 1 | The call's private seed replaced the global generators' state before the strategy was called for the later rounds | The round's configuration is built before that seed is set |
| A loop that pushes one message to each of 12 sampled nodes, and then pulls, kept its first learning rate for 12 rounds | The synthetic run counted each call as a round, unless its node ID followed the previous one | A push without a pull since the previous one belongs to the same round |

**Still open.** A server that awaits each sampled node in turn makes the same calls as one that trains one node per round. Merging calls with equal configurations would shorten the steps of a step schedule,
and a boundary at each `get_node_ids` would drop the schedule of a server that lists its nodes once. I reasoned about both and implemented neither.

**Tests.** In `tests/learning/plugins/test_flower_schedule.py`: `test_strategy_draws_from_the_global_generator_as_its_server_has_seeded_it`, the server "push to each sampled node",
and, as an expected failure, `test_schedule_is_found_if_the_server_awaits_each_sampled_node_in_turn`.
