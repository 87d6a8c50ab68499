# Prunes, the job index and recovery for interleaved jobs

**Problem.** Any checkpoint released all earlier blobs, so a fast job would have deleted a slow job's only base. Readers assumed that jobs are contiguous
and that saved round IDs are sorted. A recovery ended only the latest job.

| Question | Chosen | Rejected, without a trial |
|---|---|---|
| Prune | One `AggregatesPruned` and one index per job. Entries of releases up to 0.4.0 are one series | The lowest checkpoint of all jobs: a paused job would prevent every prune |
| A finished job's model | Its last checkpoint, which no prune of that job passes | `JobArchived`, which now serves only old and discarded jobs |
| Finding a job's entries | 17 bytes per saved round in the job index | Bisection on reservations: an hourly job's 100 rounds span millions of other entries |
| Retention | Bounded by an entry index | A round ID: a slow job can save a lower ID after the backup, and the prune would delete its only copy |
| Accepted model loss | Sets of digests, which are unique across jobs | A map by job |

**Wrong guess.** The first reader by index skipped unreadable entries. With an intact index and a damaged backup, it returned a model instead of an error.
`test_backup_archive.py` found that; a missing entry now raises.

`tests/operations/test_storage_property.py` checks every model after seeded sequences of prunes, backups, restores and recoveries.
