# Reports after a restore described models that were lost

**Found by** an independent test of the operator's tools, by a model.

| How it showed | Cause | Fix |
|---|---|---|
| `status --json` called a job finished at round 10 of 12, to which `recover` had returned it | The stop had no summary, so the log kept `is_finished` | It has one if the job loses its last model |
| `job list` called a discarded job finished | The index kept both round counts | A discarded job that had finished has no planned count, like any other without a model |
| `backup` said "up to round 106819", which is no saved round. A second `recover` had the same figure | Both took the highest version, which a recovery raises | They take the highest saved round |
| `restore` did not say that an earlier job had lost its last model | It listed only the jobs for which it refuses | Its warning names the others too |

None changes a format. A log in which 0.5.0 has already returned a finished job to an earlier model keeps that mark.

**Tests.** The last three in `tests/coordinator/test_job_changes.py`.
