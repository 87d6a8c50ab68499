# Rounds resumed a minute after a needed hub's disk had recovered

**Found by** an independent check of the fix for [stalled holders](stalled-holder-of-smallest-plan.md), by a model.

**How it showed.** One of two hubs took 7 s per fsync for 60 or 110 s. Rounds resumed 31 or 65 s after that, against 2 or 10 s in 0.5.0, and the status named a key shortage.

**Cause.** Each lost round doubled the hub's suspension, and only a round could show that it had recovered. Without it no round fitted the links, which the scheduler explained as a lack of key.

**Fix.** A hospital reports an fsync above 1 s as an advisory value, and probes its disk every second until that is fast again. The leader then ends the suspension, once per series of failures. With too few hubs, the status says `waiting for hubs`.

**Rejected.** A short limit on a needed hub's suspension: each retry closes a round, and 0.5.0 lost 13 instead of 5. Excluding every site with a slow fsync: a needed hub with a lasting 1.5 s would stop jobs that can await it.

**Cost.** A needed hub that stalls for another reason, or runs 0.5.0, still serves its suspension.

**Tests.** `tests/protocol/test_failed_holders.py`, `tests/hospital/test_sent_recorder.py`.
