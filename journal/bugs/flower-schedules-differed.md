# Some Flower strategies got other configurations than under Flower

**Found by** a comparison of 26 servers with Flower's own loop, by a model that did not write [the replay of rounds](flower-round-number-stayed-one.md), before the release.

| Server | What the app got | Cause |
|---|---|---|
| A schedule inside one of Flower's wrappers | Learning rates of 8, 4, 8 for 8, 4, 4 | Only the outermost method decided whether earlier rounds are replayed |
| A mixin that passes on a changed copy | The change twice | Only subclasses of `Strategy` were patched, so the inner call was recorded |
| A record that only some rounds have | That of the first round, always | Later messages were merged into the first |
| A `current_round` that repeats | A number too high | Any unchanged number was advanced, also one that the strategy sets |

**Fix.** Wrapped strategies count too, the lookup of `configure_train` on the instance is patched, a later message stands alone, and only numbers that the strategy was given are advanced.

**Later.** A schedule in the server's own loop, in a second `start` or in `aggregate_train` was still not followed, since the ServerApp had to run on with invented replies.
It now [does that once, at `job start`](../decisions/flower-schedules.md).

**Tests.** `test_schedule_applies_once_in_each_round` and the two after it.
