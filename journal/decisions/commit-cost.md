# Staged blobs, and the CPU time of a commit

**Problem.** Blobs travelled with their entries, in the log's order, so a large job delayed all others. At 11 rounds per second a follower
used a fifth of a core for replication alone, and 4% when idle.

**Staging.** Blobs from 1 MiB on are verified and synced at a majority before their entry is proposed; the append then renames them. A failed append is repeated with its blobs.
The replica machine is unchanged, so its safety argument and its search still apply. A test blocks the large write at every disk and commits another job's entry.
The gain in latency has not been measured.

**CPU.** In a profile of one replica, the event loop had about half of the time, and the kernel's work for the writing threads 28%. These changes were measured only together:

- A task wakes only when its condition holds, and a repeated report causes no poll. The lineage and the largest recent blob size are cached.
- Above 8 commits per second, the next entry or report announces a commit, which also spares followers most commit markers. The marker reuses two inodes.

`python -m benchmarks.commit_rate` (8 jobs, 150,000 values, 22 commits per second, no models), one simultaneous pair of runs on 32 cores at a load of about 37:

| CPU per commit, without etcd | `e7149c93` | With these changes |
|---|---|---|
| Followers | 9.5 and 9.7 ms | 7.4 and 7.5 ms |
| Leader, with its load generator | 15.7 ms | 13.8 ms |

The aim was half, and is missed. Concurrent entries already shared a message, the log's fsync and the etcd transaction, but each blob is still a file with two fsyncs.
Untried: small blobs inside the segment, one thread call per append, and one decoding of an aggregate for both its verification and the follower's model.
