# The state keeps the index of each job's prune

**Problem.** Each segment starts with the log's state, which has 22 bytes for each job that has ever been pruned. It grew by 16% between 300 and 600 such jobs. With 10,000, that is 220 KB per 512 entries.

**What needs them.** `prune --job` can release any subset of the jobs, each up to its own checkpoint. An entry does not say whether its blobs have been released since, so the copy of a log, the scrubber,
the deletion, backups and restores all look up its job's index. Any subset is possible, so a state that answers this alone has at least one bit per job.

**Attempts.** Two were patched into the real replica store. Of 100 stopped jobs with two blobs each, 90 were pruned, and a new replica then copied the log.

| State | Growth from 300 to 600 jobs | Of the 110 kept blobs, copied | Of the 90 released ones, reported as damaged |
|---|---|---|---|
| As it is | 16% | 110 | 0 |
| Without the indexes of jobs that have left the state | None | 110 | 60 |
| One common index for those jobs | None | 37 | 0 |
| The same, but an entry that stops a job keeps its blob | None | 103 | 0 |

Forgetting an index makes a replica demand blobs that no disk has. A common index releases the jobs that nobody has pruned, which loses data.

**Not built.** The indexes could move to a chain of entries, as [the costs did](../bugs/segments-repeated-all-costs.md), or be stored only in some segments' headers. The costs are read only by a leader.
These would be needed by every replica and backup before it copies, checks or deletes a blob, so one damaged segment would block the repair of all blobs, and a start would read more than the log's end.
That changes the code that deletes data, to save little space. The growth stays a known issue, with `test_state_does_not_grow_with_pruned_jobs` as its expected failure.
