# A Flower app's round number stayed 1

**Found by** an independent test of the inputs and connectors, by a model. If a strategy sent the round as `server_round` or `current_round`, the app got 1 in every round.

**Cause.** The ServerApp's first message was reused, and only `server-round` was removed from it.

**Fix.** Removing two more keys would have left every other key, and every schedule, at the first round. The strategy's `configure_train` is now called for the current round. Calling it for that round alone was the first idea,
but a schedule such as `config["lr"] *= 0.5` changes the record in place, so an app's own method is called for all earlier rounds too, on 64 nodes. A strategy that needs its clients' replies, and a server without a
strategy, keep the first configuration, with the three known keys advanced.

**Cost.** With such a method, each call first replays the earlier rounds.

**Test.** `test_app_gets_the_configurations_that_flowers_own_loop_sends`, and the two after it.
