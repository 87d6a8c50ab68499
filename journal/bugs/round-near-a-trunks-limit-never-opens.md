# On devices, a round near a trunk's limit never opened

**Found by** an independent test of the planner's fixes, by a model.

**How it showed.** Key was usable for 42 s, and an accepted job's round took 40 s of a trunk. In two of three runs, it saved nothing in 130 and 200 s, without any fault.

**Cause.** The planner took as many spares as fit into the trunk's key of one lifetime. But a buffer takes 1.1 times its pad, and replaces its key some seconds early.
The first buffers expired before the last were full. The first guess was that the plan kept changing its links; a trace showed at most one new link per proposal once it had settled.

**Fix.** In a group with devices, a striped round takes at most 75% of that key if any round can, then 90%, and only then all of it.

| Parameters | Before | After |
|---|---|---|
| 250,000 | No round in two of three runs | Rounds |
| 285,000 and 305,000 | Not run | Rounds |
| 330,000 | Accepted, no round | See below |

**Above 90%.** Such a round needs stock in the trunk, and the buffers' draws kept any from accumulating. The first version of the fix refused these jobs, but one of 320,000 parameters
had run after an idle time, so that was undone. Now the leader withdraws the demand of a round above 75% for half a lifetime, after each 1.5 lifetimes of waiting. That needs no new message, and changes nothing for a round that opens in time.

Buffers without a margin were rejected on paper: they also replace their key 6 s early, and without that, some link is always refilling.
The first attempts to repeat the bug failed, since with 16 hubs the planner skipped enough of the trunk's links. With two hubs behind the trunk, every pad crosses it:

| Parameters | Part of the trunk's key | Rounds in 240 s, before | After |
|---|---|---|---|
| 112,000 | 95% | 0 | 4, the first after about 125 s |
| 117,000 | 99% | 0 | 3 |

These are single runs. A second job on the trunk [needed another fix](two-jobs-on-a-trunk-saved-no-round.md). A store that holds only seconds of key gains little, and was not tried.

**Cost.** Rounds between 75 and 90% have fewer spares. The graph scheme has no such margin, and was not tried.

**Test.** `test_devices_buffer_no_more_for_a_round_than_a_trunk_generates_before_expiry` in `tests/scheduling/test_group_starvation.py` now counts the buffers' margin.
`test_devices_fill_their_buffers_for_a_round_near_the_limit_of_a_trunk` runs real processes: it failed twice without the pause, and passed three times with it.
It replaces an expected failure that compared only two byte counts.
