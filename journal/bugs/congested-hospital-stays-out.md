# A healthy hospital stayed out of all rounds after congestion

**Found by** an independent test of many jobs under faults, by a model.

**How it showed.** After about 12 s of congestion during a large unpaced job, a hospital that was no hub was in no plan until it restarted, in 3 of 3 runs. The status was healthy.

**Cause.** The leader ignores a stock report that may have been sampled before a long-ended round drew its key, until the hospital names that round as drawn. The hospital dropped the round's sum as its fifth queued one, caught up from a snapshot, and so never named it.

**Fix.** A hospital names the round of a sum that it drops. The leader no longer depends on that: once reports have omitted an ended round for longer than a report stays fresh, it forgets the round. That also covers hospitals of 0.5.0, and any other lost message.

**Cost.** On a line that delays all reports by more than their lifetime, the leader may overrate that site's stock, so that a draw fails.

**Tests.** `tests/protocol/hospital/test_congestion.py`, `tests/scheduling/test_stock.py`.
