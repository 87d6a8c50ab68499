# A recovery could continue from a log whose model nobody could rebuild

**Found** by reading the code while fixing [a related loss](lagging-replica-deleted-its-model.md), by a model.

**Symptom.** A replica that catches up across a prune stores entries whose aggregates are gone, and may stop before the checkpoint. The only remaining disk can also have a damaged aggregate.
A leader of such a log retries for ever, and `export` and every job command fail.

**Cause.** A recovery looked at entries only.

**Fix.** `padsum recover` rebuilds the model first. If a blob is missing everywhere, it lists the last model that can be rebuilt, and the first leader commits that one, paused. No entry is dropped.
If the job has no such model, it refuses without [`--discard-job`](no-job-after-a-lost-model.md).

Cutting the log at that model was rejected: a replica would give up committed entries for a blob that an absent peer may hold. The first version of the test left the remaining log complete.
The coordinators then started a generation without force, and the fallback never ran, which exposed a fault in how empty disks promise.
If every copy of a blob is lost although the log is complete, rounds wait, and the status names the blob. `recover` at first did not act then, because there was a leader, so only a backup helped.
A leader that cannot rebuild its model now reports itself as blocked, and the operator's permit then forces a generation although no entry is missing. A plain job change was rejected:
only a forced recovery makes the hospitals report the costs of the lost rounds, and lets a backup accept the lost blobs.

An independent test of the recovery, by a model, reached the same state through a slow catch-up. It also saw the job listed without a name, and the first `recover` fail:
the copy's last entry was unconfirmed and had no blob, so it was dropped after the listing. Entries that the source has pruned now count as committed.
My fix at first made every new backup fail on the missing blobs. A backup now reports blobs from before a forced recovery as lost, and a restore accepts that many.
A second such test damaged only the last checkpoint of a paused job. Earlier blobs gave the same model, so the leader committed nothing and still could not load it. It now always stores the
model that it has rebuilt (`tests/coordinator/test_job_changes.py`).

**Cost.** That leader waits 5 s for the blob. Until a prune has passed the missing blobs, the status counts them as damaged.

**Tests.** `tests/simulation/test_status.py`, and `test_recovery_returns_to_the_last_model_whose_files_remain` in `tests/cluster/test_recovery.py`.
