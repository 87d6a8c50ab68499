# One job's error crashed every leader in turn

**Found by** two independent tests, of the documented limits and of the rounds, by models.

**How it showed.** Under a memory limit of 1 GB, a job of 20 million parameters ended the leader with a MemoryError, and then its successor. `interval_s=1e-320` was committed, and crashed each leader that read it.
A coordinator also exited when it had no free descriptor for a moment.

**Cause.** Only the application of a sum had a guard. The grid of intervals overflowed for tiny values. An optional read of the scheduler's statistics raised OSError in every tick.

**Fix.** Each daemon has [a boundary](../decisions/job-error-boundaries.md) for a job's exceptions. It also covers the loading of models, and the end of jobs after a recovery.
The scheduler takes an interval below 1 ms as 1 ms, which is faster than a leader opens rounds. Refusing such a value would not have helped a log that already has one.
The statistic keeps its last value while it cannot be read.

**Cost.** A failure abandons all of that job's active rounds, also closed ones. An upload that an aggregator has no memory to decode names no job, so it is dropped,
and its round may wait for it until its timeout. The status then calls that hospital's uplink slow.

**Test.** `tests/simulation/test_job_errors.py`, `tests/replication/test_environment.py`, and the last tests of `tests/coordinator/test_job_isolation.py`,
`tests/coordinator/test_job_changes.py` and `tests/datapath/test_aggregator.py`.
