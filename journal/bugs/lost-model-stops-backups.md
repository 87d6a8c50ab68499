# One job's lost file stopped every backup, and kept the status critical

Two independent tests, of the backups and of the replicated log, by models, deleted one aggregate of the latest job on all disks.
Another job went on saving rounds, but none of them reached a backup, the status was critical, and `handover` failed. The advised
`job stop` changed nothing.

There were three causes, and a reading of the code found a fourth.

| Cause | Now |
|---|---|
| The backup and the status each kept waiting for the files of the latest job, even a stopped one | Both use `LogState.is_job_discontinued`: stopped, or finished and not the latest |
| `backup` left its manifest unchanged if any other blob was missing | If a majority answers that it lacks those blobs, it writes the manifest, and then exits with 1 and prunes nothing |
| Any job's lost model was the leader's `waiting_for`, which means that nothing can be committed | Only while no other job is running. Otherwise it is the warning `model_missing` |
| After a forced recovery, each new leader waited for the model of the latest job, even one that was stopped before | It starts without that model |

The majority is needed because coordinators that fail during the copy look like a loss. A manifest that advanced then would make a
complete backup need `--allow-incomplete-model`.

The cost: `padsum recover` returns a job to an earlier model only while no other job is running, and not after the job's stop.
Beside a running job it was refused before too, whenever that job saved a round between the listing and the request.

Tests: `test_lost_aggregate_of_the_latest_job_keeps_no_other_round_out_of_the_backup` in `tests/replication/test_backup.py`, and
`test_lost_model_blocks_the_replica_only_until_it_is_stopped_or_another_job_runs` in `tests/coordinator/test_job_control.py`.
