# A returning coordinator deleted the aggregates of the rounds that a recovery had dropped

**Found** by an independent test of the operator's tools, by a model.

**Symptom.** After `padsum recover` and a routine prune, the absent coordinator returned. It moved its entries to `replaced/`, but 48 of their
49 blobs were gone, and no other copy existed.

**Cause.** It applied the leader's `pruned_index` to its own, diverged entries before the logs were compared.

**Fix.** A peer's prune applies only to a prefix that matches by hash ([the same change](lagging-replica-deleted-its-model.md)), and no prune deletes a blob that
a file in `replaced/` names. Reading the code showed two more ways to lose such entries. A shorter suffix from the same first entry
overwrote the archive of a longer one, so the file is now named after its last entry. And the next write removed the intact entries
after a damaged frame; those bytes are now copied to `replaced/` first.

**Cost.** Those blobs stay until an operator deletes the files in `replaced/` before a prune, also if the new log names and prunes them.

**Tests.** `tests/replication/test_pruning.py` and `test_unsynced_log.py`.
