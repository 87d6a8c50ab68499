# A restarted hospital with over 256 MiB of models never rejoined

**Found by** an independent test at the documented limits, by a model.

**How it showed.** With 14 jobs of 8 million parameters, two of 12 hospitals were restarted. The coordinator aborted each of their sessions before a model had arrived, no job saved a round in 180 s, and no log named the cause.

**Cause.** The leader answered all subscriptions at once with whole snapshots. A connection ended above 256 MiB of unsent bytes plus twice its largest message, however many jobs shared it.
The same limit could end a link to an aggregator node, a hospital's connection with the uploads of several jobs, and a replica's with three prefetched replies.

**Fix.** Each producer of large messages now waits for its consumer ([the options](../decisions/flow-control.md)):

- The leader starts 128 MiB of catch-ups per session, or a single larger one, and the next when the hospital has reported or unsubscribed. None waits for one that is more than twice as large.
- A large reply to a request waits until the connection has at most 64 MiB unsent.
- An aggregator stops reading large frames from a hospital of which four already wait for the link to the leader.
- The limit, which remains for a peer that falls ever further behind, counts the largest message of each job in the queue. Reaching it is logged.

**Cost.** A round trip and the hospital's loading time between large models. Hospitals that restart at different times can make the leader serialize a snapshot more than once.

**Test.** `tests/protocol/test_catch_up_window.py`, `tests/datapath/test_flow_control.py`, and `test_large_replies_wait_until_the_connection_has_room`.
