# The exit timer cut a key server's drain at 8 s

**Found by** the final test of real clusters' histories, by a model. 0.5.0 has the bug too.

**How it showed.** A key server got SIGTERM while a slow site still needed its key. It exited with 1 after 8 s and blamed the disk, although its drain may take 60 s. The round was lost.

**Cause.** A signal starts the timer for the cleanup, which a drain has to extend. Only `run_until_cancelled` did that, and the key server awaited its drain directly.
Its tests ran without a daemon's signal handler, and so without the timer.

**Fix.** `run_drain` extends the timer and restarts it afterwards. Key servers use it, and coordinators and aggregators through `run_until_cancelled`, as before. Hospitals have no drain.

**Test.** `test_cleanup_timeout_starts_only_after_the_drain` signals a real key server process, whose drain outlasts the timer and whose last write then hangs.
