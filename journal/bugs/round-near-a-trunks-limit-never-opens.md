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
| 330,000 | Accepted, no round | Still open |

**Still open.** A job whose smallest round takes over 90% needs stock in the trunk. The first version of the fix refused such jobs, but one of 320,000 parameters
had run after an idle time, so that was undone. Buffers without a margin on a scarce trunk might fix it; that was not tried. `tests/coordinator/test_accepted_jobs.py` has the expected failure.

**Cost.** Rounds between 75 and 90% have fewer spares. The graph scheme has no such margin, and was not tried.

**Test.** `test_devices_buffer_no_more_for_a_round_than_a_trunk_generates_before_expiry` in `tests/scheduling/test_group_starvation.py` now counts the buffers' margin.
