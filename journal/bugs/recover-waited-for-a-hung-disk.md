# `padsum recover` waited silently for a hung disk

**Found** by an independent test of the replication, by a model.

**Symptom.** With one coordinator restarted on a hung disk, `padsum recover` took 133 s, and printed nothing for 120 s.

**Cause.** That coordinator accepted requests, and answered none before its log was open. Only the client's timeout ended the wait.
For a backup's requests, keepalives would have extended it indefinitely.

**Fix.** A coordinator refuses an operator's query that waits for its stalled disk. The recovery's listing names the logs that
could not be read. Any request of an operator warns after 10 s, and names the coordinator.

A shorter timeout in the client was rejected: a restored coordinator reads its whole log before it answers, and may have the newest one.

**Cost.** A command still waits until the disk counts as stalled: 20 s from the start of a hung write, or 45 s for a read.
The same recovery took 17 s.

**Tests.** `tests/operations/test_hung_coordinator.py`.
