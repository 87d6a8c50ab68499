# Ordinary writes ended a Flower server's synthetic run

**Found by** an [independent test](../decisions/check-of-the-synthetic-run.md), by a model, with `padsum job start` on a real cluster.
A server that called `np.savetxt`, `mkstemp`, `NamedTemporaryFile` or `make_archive` in each round failed in its first, so `job start` warned, and the schedule kept its first value. `os.removexattr` changed the real file.

**Cause.** These use `os.open`, an `opener`, or a reference to `open` from before the fork, so the filter denied them. It had no rule for `removexattr`.

**Fix.** For writing, `os.open` returns a file in memory, which an `opener` then gets too. `tarfile` gets the replaced `open`, `np.savetxt` does nothing, and the filter ignores `removexattr`. On the cluster, these cases now end without a warning or a change.

**Open.** A server that uses SQLite or runs a program in each round fails as one that connects to a tracker does, with the same warning. Its results would have to be invented.

**Tests.** The last four cases of `test_whole_schedule_is_found`, and `test_synthetic_replies_remove_no_extended_attribute`.
