# A replica catches up before it votes

**Problem.** An empty replica of 0.5.0 [voted before it had the old blobs](long-log.md), if a majority held them without it. Nothing kept that true:
[a resizing lost rounds](../bugs/resizing-left-rounds-on-too-few-disks.md), and [replicas reported nothing missing](../bugs/replica-voted-without-its-blobs.md) while one stopped disk had the only copies.

## Options

| Option | Outcome |
|---|---|
| Keep the early vote, and let each user of a majority ask who defers | Not built. Resizing, the choice of a source, the end of a copy and the operator's next replacement would each need it, and three had missed it |
| **Delete the early vote and the copy of raw segments** | Chosen. A joiner decodes and applies every entry, so it also takes no state from a peer |

A copy can still meet a blob that no running peer has intact:

| Option | Outcome |
|---|---|
| Store the entry, and leave the blob to the scrubber, as before | The gap is known only in memory, and the replica passes as complete |
| Store the entry with a durable mark, and vote | Loses nothing by itself, but "follower" would again not mean that the next disk may be replaced |
| Wait for the blob without an end | One aggregate that is lost everywhere would keep every new disk out |
| **Stop before the entry, until the blob arrives, is pruned, or every replica has answered that it lacks it** | Chosen. The log's end is the durable mark. A failed read is no such answer |

A voter that has to stop leaves its generation. If no majority remains, no generation starts, the status names the absent coordinator, and `padsum recover` accepts the loss.
Without that wait, generations would start and fail in a loop, and a recovery would find the log complete and force nothing.

No message has a new field, so this protects a federation before it commits a cluster version. `is_blocked` outside a generation means missing blobs, and `deferred_entry_count` also counts those that await repair.
Raw segments are no longer served, so a joiner of 0.5.0 falls back to the copy by records at an upgraded source.

**A wrong state in a header** is rewritten, not treated as damage: a repair would take it from a peer again, and cutting the log there would drop acknowledged entries.
A mismatch does not show which of two headers is wrong, so the correction starts at the first segment.

## Costs

- A join takes as long as the copy of all unpruned blobs and a replay of the log. Before the early vote, that was 55 s at 100,000 rounds and over 240 s at 300,000; with it, 31 s at 1,000,000.
  Those are the earlier figures of [the same copy](long-log.md). The target of 30 s is withdrawn. Three coordinators tolerate no further failure meanwhile.
- At 30,000 rounds (`python -m benchmarks.long_log --rounds 30000 --jobs 20`), a join took 18.9 s instead of 3.7 s, and 12.7 s of CPU time instead of 2.3 s. That is one run each, side by side, on 20 cores at a load of 65.
- A restore replays each segment twice, to derive the next header.
- With one coordinator absent and a blob damaged or unreadable at the source, a lagging or new replica waits. With three coordinators, the rounds then wait too.
- Damage that no read has found yet does not hold up a resizing.
