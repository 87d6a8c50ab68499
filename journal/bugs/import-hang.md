# An import hung after a worker's death, or after Ctrl-C

An independent test of the researcher's tools, by a model, found both. A worker that was killed while it sent a result left half a message in
the pipe that all workers of a `ProcessPoolExecutor` share, and the executor waited for the rest forever. An interrupt during a worker's start
left a worker that the executor's shutdown waited for. Either way the output directory stayed locked.

Each worker now has its own connection, whose other end only it holds, so its death ends every read and write. At the end the workers are
killed, not awaited, and one whose start was interrupted exits when its connection closes. A timeout was rejected, because a backbone may need
minutes for a batch. A worker now gets its next batch only after its last result has been read; the effect on speed was not measured.

Tests: `test_item_that_crashes_a_worker_is_identified_and_the_rest_are_read` with `TruncatingItem`, and
`test_interrupt_during_a_workers_start_leaves_no_worker`. A first test that killed idle workers passed without the fix, and was replaced.
