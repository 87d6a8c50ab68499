# A queued job that had run since the backup survived a recovery

Four independent tests, by models, of the history, the backups, the replicated log and the site, each backed up a log with a queued job,
let that job run, restored the coordinators and ran `padsum recover`. It printed "stays queued", and the job started again under its ID.

| The sites | What happened |
|---|---|
| Had kept running | All refused the job, whose account they had closed. It held its slot for good, with an epsilon of 0.00 for a spent 7.17 |
| Had restarted, and then opened another session | They trained it again on the spent budget: a test AUC of 0.67 against 0.94, and an epsilon of 4.87 for a spent 8 |
| Had an old ledger too | The operator's stop closed the account with the old charges. In the simulation, a second run exceeded the job's budget |

Three parts each had their own rule. The recovery trusted the remaining log's "queued". The log marked only started jobs' costs as lost.
A site took the absent costs for a lost job, and later the new "open" or "closed" for the truth.

`coordinator/lost_starts.py` now decides whether such a job may have run, from the hospitals' model versions and accounts. If so, it never
starts, and its stop first commits the state "lost", which the status and the sites already follow for any other job that a recovery ends.
The same holds for `--discard-job`. [The decision](../decisions/queued-jobs-after-recovery.md) has the options and the remaining limits.

The cost: after a recovery, such a job and those behind it wait for 30 of 40 hospitals, where 11 could run a round.

Tests: `tests/coordinator/test_lost_starts.py`, and `tests/simulation/test_restored_queue.py`. That simulation fails on 0.5.0 in 8 of
its first 12 seeds, and passed 40 of 40 with the fix. The earlier one had queued jobs and recoveries, but never lost a job's start.
