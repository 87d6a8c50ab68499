# New bundle directories were not synced

**Found by** an independent test of durability, by a model, in a trace of system calls. `certificate request` and
`init` reported success before the entries of their new directories were durable, so a power loss could take the keys.

**Cause.** Both called `mkdir` themselves; `init` synced only the last parent.

**Fix.** Both use `create_directory`, which syncs each new entry. It also removes a directory whose sync has failed,
because a repetition would otherwise find it and sync nothing.

The other `mkdir` calls were checked. A transaction syncs its own. Those for process logs, synthetic images, the etcd
download and benchmark output hold nothing that is reported as durable.

**Test.** `tests/operations/test_directories.py`.
