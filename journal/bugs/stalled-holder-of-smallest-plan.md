# A stalled holder in a plan with the fewest holders stopped a job

**Found by** an independent test of the fix for [failed holders](failed-holder-loses-every-round.md), by a model.

**How it showed.** One of three hubs took 7 s per fsync, below the 10 s at which it reports its disk. A job's plans then had that hub and one other, and all of its closed rounds were lost for the rest of the test, in 2 of 2 runs.

**Cause.** A loss counted as one of a common cause unless more than `collusion_threshold` holders had answered. In a plan with one holder more than that, a single failure meets this rule, so nobody was left out.

**Fix.** Holders are also left out if at least as many have answered, or if only one has failed. The job then saved 21 rounds in 75 s instead of 2, and lost 4 to the hub's retries.

**Cost.** A hub that every plan needs is now suspended too, for about as long as it has failed.

**Test.** `tests/protocol/test_failed_holders.py`.
