# A killed process left a directory unsynced

**Found by** an independent recorded history with power failures, by a model.

**How it showed.** A round was published while its aggregate was durable on one coordinator of three. Nothing was lost in that run.

**Cause.** A coordinator was killed between the `mkdir` of a directory of blobs and the fsync of its parent. After the restart, `create_directory` found the directory and synced nothing, so the coordinator acknowledged a blob that a power failure could take with its directory.
An earlier fix had covered only an fsync that fails.

**Fix.** Each process syncs the parent of an existing directory once, at its first `create_directory`. Syncing the blobs' directories at a replica's start would have been smaller, but the hospitals' ledger copies, selections and key IDs had the same gap.

**Cost.** One fsync per directory and process, so up to 256 for a coordinator's blobs, spread over its first rounds. It was not timed.

**Test.** `test_directory_of_a_killed_process_is_synced_once` in `tests/test_storage.py`.
