# Every segment repeated the costs of all ended jobs

**Found** in the measurements of [a long log](../decisions/long-log.md), and by a model's review of the code.

**Symptom.** Each segment's header grew by 1.5 KB per ended job with 40 hospitals, and each closed round copied the map of all jobs at every replica.

**Cause.** A site that has lost its ledger needs every job's cost, so the log's state kept them all, and each segment starts with that state.

**Fix.** From cluster version 2 on, the leader commits a `CostsArchived` entry for every 32 closed jobs that have left the state's `jobs`. The entry has their costs and the index of the previous such entry, and the state keeps only the latest index.
Each replica checks that the costs equal those in its state, so none can fall. A new leader reads the chain before it accepts a session. A log of 0.5.0 is moved over in the same way, and its old segments stay as they are.

| Option | Outcome |
|---|---|
| A header that refers to an earlier one | One damaged segment would make all later ones unreadable, and a start would shorten the log |
| The costs in the job index | The index would have to replay every round, and sessions would wait for its rebuild: 68 s at 300,000 rounds |
| A permanent blob | A recovery can lose a blob and keep the log |
| **Entries** | The copy, the repair, backups and restores already cover them, and the hash chain does too, unlike a header |

**Cost.** A new leader reads one entry per 32 jobs: 0.12 s of CPU time for 3,000 jobs of 40 hospitals, from cached files. The state had 100, 106 and 126 KB after 100, 1,000 and 3,000 such jobs, by its position within a batch. If such an entry is unreadable at every reachable coordinator, none leads until the segment is repaired or copied from a backup:
a site without its ledger would count too little. No replica could join such a log before, either.

**Open in part.** The costs of jobs that a recovery has ended stay in the state, since later entries can raise them. So does the index of each job's prune, at 22 bytes per job:
replication needs it to decide which old blobs a replica must hold, before any application runs. Moving it would make a copy of the log depend on entries that it has not yet copied; that was not built, and [two simpler attempts failed](../decisions/prune-indexes-in-the-state.md).
`test_state_does_not_grow_with_pruned_jobs` is an expected failure.

**Tests.** `test_state_does_not_grow_with_ended_jobs`, `tests/coordinator/test_cost_archive.py`, `tests/protocol/test_archived_costs.py`, and `tests/released/test_ended_jobs.py` on segments that 0.5.0 has written.
