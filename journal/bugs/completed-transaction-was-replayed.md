# A completed transaction was merged again after a power failure

**Found** by an independent check of power failures after commands, by a model.

**Symptom.** `member add` succeeded, and all unsynced writes were dropped. The next `member add` with the same options, for another site, printed the first one's ID and bundle. Without the failure it added a second hospital.

**Cause.** The deletion of `.padsum-transaction` was not synced, so the directory could return, and the next command merged it again. That restored `unfinished-addition.json`, and would undo any other write outside a transaction.
A file system with atomic renames returns only empty directories. The files do return if they were copied, as to an authority directory on another disk; that case was not run on a real device.

**Fix.** The transaction's directory is synced after each merge. That is one more fsync per command.

**Test.** `test_completed_transaction_is_not_replayed_after_a_power_failure` in `tests/operations/test_transaction_durability.py`.
