# A contributor that drew no pad passed no snapshot check

**Found by** an [independent check](../decisions/check-of-snapshots-and-links.md), by a model, by reading. It was shown on two key clients, and not on whole daemons.

**Cause.** The checks of a draw ran only if the hospital had taken a pad from its own buffers. In `graph`, the leader orients the edges, and can let the peers draw all of one hospital's. Its response is then its
update minus their pads, whose copies are in the snapshot. A lying leader could replay one plan to two runs, and get two updates under the same pads, even if the disk was not restored.

**Fix.** A hospital with any buffered link passes both checks in every round that it contributes to. If they fail for a draw without pads, it declines the round.

**Cost.** Such a round also awaits an fsync and an echo.

**Tests.** Those with `contributor_that_draws_no_pad` in `tests/keys/test_memory_snapshots.py`.
