# Leads that nobody has followed

From independent tests of 0.4.0, by models. Each was reasoned from the code or seen once, without a control, so none is a known
issue yet. Remove a lead when it has been tried.

**Replication, recovery and backup**

- `member publish` waits for the active round even if its roster is committed.
- The simulation has one job only. On real processes, nobody has combined repeated recoveries with restores and prunes, resumed with only a
  majority after restores, or targeted entries that return from `replaced/`.
- Hung disks once gave gaps of 14 and 17 s, which did not recur. With every disk hung, `job resume` was silent for 120 s before its error.
- A full coordinator that missed a prune needs more space if a checkpoint exceeds its reserve of 96 MiB.
- A restored log that forks before the end of the newest log's damaged segment, and is longer, gets no advice.
- A heartbeat after two refused dials may hide a dead leader. The wait for a damaged segment may not end while a majority lags.
- Two checks have become weaker: `_has_unseen_round` excuses any later recovery, and `test_one_recovery_suffices_with_correct_clocks` has one fault only.

**Membership and sites**

- A merge of rosters drops a coordinator that was readmitted after the authority's copy was taken.
- `job update` refuses a finished job, so it cannot be signed again after its operator is revoked.
- `member remove` of a hospital often costs the open round.
- Under 0.2.0, a site's `job list` fails while it holds a model of a later format.
- A 0.1.0 job whose abandoned evaluations have spent the validation budget may not be convertible by `job update`.

**Privacy budgets**

- No independent computation of epsilon has covered job updates and lifetime limits since the ledgers report lost costs.

**Key**

- A job of 32 million parameters briefly showed that key expires, before its first training round.
- Status 429 on the link of a device's start-up test delays its other links once, by up to 90 s.

**Import and models**

- A plug-in that is edited during a job.
- Modules with a bare `squeeze()` or a GRU fail with an error, and so does the ONNX export of an `orthogonal` layer.

**Not covered by any recorded history:** key devices, prunes and restores, exhausted inodes, and 100 hospitals or more.
