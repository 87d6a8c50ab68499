# A Flower app lost what the server's loop adds to a message

**Found by** a check of [the schedules' fix](flower-schedules-differed.md), by a model that did not write it, before the release.

**How it showed.** A server took its messages from `FedAvg.configure_train`, and added a record. From round 2 on the app did not get it, and so raised a `KeyError` or used its default. 0.5.0 sent it in every round.

**Cause.** A later round replays only the strategy, and its message had come to replace the first one whole.

**Fix.** The strategy's first result is recorded. What the sent message has beyond it is laid over each later one, with its round numbers advanced.

**Test.** `test_values_that_the_servers_loop_adds_to_a_strategys_message_stay`.
