# A log of a million rounds

**Problem.** An empty replica needed 55 s to vote at 100,000 rounds and over 240 s at 300,000; the target is 30 s at 1,000,000.
At 300,000, the first job list without an index took 68 s, and `padsum prune` failed after 120 s with a false "no coordinator leads".

## Roofline

A round has two entries, 1.7 KB together with the segment headers of 200 jobs, and one aggregate.

| For 1,000,000 rounds | Bound | Time |
|---|---|---|
| Aggregates of 100 KB, unpruned | 100 GB at 1 Gbit/s | 800 s |
| Aggregates of 64 bytes | a file each: 4 GB of blocks at 300 MB/s, plus 1,000,000 creations and reads | over 30 s (estimated) |
| Decoding and applying 2,000,000 entries | Python, one core | minutes |
| The log's bytes | 1.7 GB at 1 Gbit/s | 14 s |
| 3,906 segments, each written durably | 1.7 ms each, measured | 7 s |

So no copy of everything can meet the target, however fast its code is. The log alone can, if nothing decodes it.

## Options

| Option | Outcome |
|---|---|
| Copy raw segments, and all blobs before the vote | Not built: the first two rows |
| Vote with the log's tail alone, and copy old segments later | Not built. It would be constant in the log's length, but the comparison of logs, the witnesses' veto and recovery look up old entries by hash, and would need a third answer, "unknown" |
| Truncate the log at a prune | Not built: the audit and the job list need every entry |
| **Copy raw segments, vote, then copy the old blobs** | Chosen |

**Why no saved round can be lost.** A replica defers only the blobs of entries that a majority of all replicas has committed without it,
counting only trusted ones of the leader's generation that defer nothing themselves. Each such blob is then on as many disks as its commit
required. The joiner is to it what a lagging follower is to a recent round, and an earlier vote deletes no copy. The remaining risk was an operator who sees
three voters and replaces the next disk. That replica finds no such majority, and copies everything before it votes.
`test_replacing_each_disk_in_turn_loses_no_round` replaces all three while the first never gets to its backfill.
The range of deferred entries is durable before the segments are, so a crash cannot hide it.

**What is verified.** The joiner checks each frame's CRC, and hashes each entry's stored bytes against the next one's `previous_hash`. The source must contain the
requested entry and have committed the segments. The joiner no longer derives the state in each header, but takes the source's, which only a CRC covers, as on its own disk.
It replays the last segment of each batch, and the scrubber later replays all. Any failure falls back to the next source, and then to the copy by records.

**One fsync per segment, not one `syncfs` per batch.** A crash during the latter could leave a gap before a later segment, and a start reads only the log's end.

**The job index** comes from a peer or the backup, and counts only if the own log has its last entry's hash. A replica that cannot get one reads the log, and asks again every 32,768 entries.

**The prune** had a total timeout of 120 s, which a first indexing exceeded; the client then reported the missing reply as a missing leader. It now has an idle timeout, and a silent leader is named as such.
Its plan also walked every index row after the requested round, which is now a bisection.

## What failed

- The first backfill took 512 entries per step under the store's lock. Each step ends in a `syncfs`, which took 0.5 s on a busy disk: 39 s for 20,000 rounds, during which the replica's appends waited.
  It now takes 8,192, and excludes only a prune's deletions.
- A prune that arrives during the backfill finds its checkpoint absent. The search for an earlier one would have read the whole log once per job, so it stops at a deferred checkpoint, which the scrubber fetches.
