# Log files, blobs and maintenance

Weeks of rounds must leave etcd's size, memory and the restart time flat.

- **Segments with a state in front.** A separate snapshot file would need its own ordering against the log, and a forced recovery
  can replace entries before it. With the state at the head of every 512 entries, any entry is one file away, a start reads at
  most two files, and a damaged segment is verified against the next one's header. SQLite was rejected because a peer cannot
  repair a part of its file.
- **etcd keeps 16 entries** and compacts every 30 s. Over 6,928 rounds (20,800 entries) its database grew to 3.2 MB in four
  minutes and stayed there, with 29 descriptors and 69 MB of memory. A restart of all replicas then took 2.4 s to the next saved
  round, against 2.9 s for the first start. The log itself is never pruned: it is the audit trail.
- **Masked sums have their own directory.** Reference counts would have been the alternative. Without either, deleting a masked
  sum could delete an aggregate with equal bytes. Cleaning that directory also removes the sums of withdrawn proposals. Their
  aggregates, at most one per failover, stay.
- **A prune must work on full disks.** It is a log entry, so 96 MiB are reserved for entries and for etcd's next 64 MB log file.
  The first version still had a deadlock: a full follower could not store the blobs before the prune entry, and so never saw it.
  The leader's report now carries the pruned index.
- **The scrubber bypasses the page cache,** or it would verify memory. Its pause is proportional to the bytes read, so a small
  store is checked every 10 s and 5 GB every 40 minutes.
- **A backup is a replica's directory,** filled by the same code that a follower catches up with. It ends between two rounds,
  because a closed round's masked sum may be deleted before it is fetched. Copying a live data directory was rejected: it can catch
  an entry without its blob, and needs a shell on the coordinator.
- **A rolling restart re-executes the process** instead of exiting, so that it works with any supervisor or none.
