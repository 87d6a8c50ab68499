# Check of the fixes to job changes, lost models and queued jobs

By a model that did not write the change, on real processes with 11 to 24 hospitals. Each trial ran once or twice.

| Trial | Result |
|---|---|
| A pause, stop or update of `rounds` at a new leader that is loading a job with an inherited round | 12 of 12 succeeded, and no round followed a pause or stop. 0.5.0 failed in 3 of 5 |
| Two queued jobs have run since the backup, and a third has not; hospitals online or offline during the recovery | The two end at their whole budget, and the third runs, also after an update before the backup. The printed commands work |
| The same with hospitals of 0.5.0, and a coordinator of 0.5.0 that follows and then leads | The same |
| The same with a site's old bundle | [The site forgot the job](../bugs/old-bundle-forgets-a-queued-job.md). Fixed |
| The same after the removal of an absent hospital | [The job ran again](../bugs/removed-hospital-lets-queued-job-run-again.md). Fixed |
| Restore and recovery from a backup that lacks an aggregate of a paused or a stopped job | The other job's rounds are complete, and the damaged one returns to its last model that remains |
| Upgrade from 0.4.0 after `--discard-job`; after a stop, through 0.5.0 and a rolling restart | Hospitals connect, and the next job finishes |

The two fixes above are by the model that made this check.

## Changed tests

| Test | Verdict |
|---|---|
| `test_queued_job_survives_a_forced_recovery_and_starts_once_the_log_is_verified` | The added reports are right, but it had become weaker: it passed without the wait for a verified log, because new code also calls its mock. It now tries the start, and fails without that wait |
| `test_new_leader_serves_other_jobs_beside_a_slow_and_a_lost_model` | As strict. It reads the same text from its new source, and the next test covers `model_problem` |
| `test_first_recovery_ends_a_job_that_only_the_upgrade_has_stopped` | As strict. Its mock gains an empty field, and no assertion has changed |

The new tests of the inherited round, the lagging follower and the stopped job's name each fail without their fix.

## Not tried

- The quorum that verifies a log also counts only the current roster, so a removal may weaken it in the same way.
- A site with an old bundle that first connects after a lost queued job has left the log's state gets no signed offer, and so no budget to count.
- A leader of 0.5.0 starts a queued job after a recovery as before.
