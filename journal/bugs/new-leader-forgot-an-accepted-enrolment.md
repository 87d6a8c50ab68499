# A new leader forgot that the wait after an enrolment was ended

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With too few earlier hospitals, `padsum recover --accept-log` ended the wait after an enrolment. The leadership moved before the next round,
which a stopped key server delayed. The new leader waited again, with a critical status, until the command was repeated.

**Cause.** Only the leader got the request, and kept it in memory.

**Fix.** The command also sends it to the followers, which record it for that roster if they are in the named generation.
A successor that was down at that time, or has restarted since, still waits, and its status names the command. A log entry would cover that too, but it would
need a new entry type and the committed cluster version, for a wait that the next round ends for good.

**Test.** `tests/simulation/test_accepted_enrolment.py`.
