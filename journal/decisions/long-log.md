# A log of a million rounds

The early vote and the copy of raw segments lost data, and were [withdrawn](catch-up-before-the-vote.md).

**Problem.** An empty replica needed 55 s to vote at 100,000 rounds and over 240 s at 300,000; the target is 30 s at 1,000,000.
At 300,000, the first job list without an index took 68 s, and `padsum prune` failed after 120 s with a false "no coordinator leads".

## Roofline

A round has two entries, 2.1 KB together with the segment headers of 200 jobs, and one aggregate.

| For 1,000,000 rounds | Bound | Time |
|---|---|---|
| Aggregates of 100 KB, unpruned | 100 GB at 1 Gbit/s | 800 s |
| Aggregates of 64 bytes | a file each: 4 GB of blocks at 300 MB/s, plus 1,000,000 creations and reads | over 30 s (estimated) |
| Decoding and applying 2,000,000 entries | Python, one core | minutes |
| The log's bytes | 2.1 GB at 1 Gbit/s | 17 s |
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
The scrubber later replays every segment. Any failure falls back to the next source, and then to the copy by records.

**One fsync per segment, not one `syncfs` per batch.** A crash during the latter could leave a gap before a later segment, and a start reads only the log's end.

**The job index** comes from a peer or the backup, and counts only if the own log has its last entry's hash. A replica that cannot get one reads the log, and asks again every 32,768 entries.

**The prune** had a total timeout of 120 s, which a first indexing exceeded; the client then reported the missing reply as a missing leader. It now has an idle timeout, and a silent leader is named as such.
Its plan also walked every index row after the requested round, which is now a bisection.

## Figures

`python -m benchmarks.long_log --rounds N`: 16 hospitals, 200 ended jobs of 40 hospitals, unpruned aggregates of 64 bytes. These are single runs on 32 cores
that other programs kept at a load of 40 to 85, so the wall times are upper bounds. The first column is from before the last two changes below.

| Seconds | 1,000,000 rounds | 150,000 | 30,000 |
|---|---|---|---|
| Launch to first saved round | 7.9 | 5.7; 7.5 | |
| Job list and status after the start | 0.8; 0.13 | 0.6; 0.05 | |
| Leader kill to two saved rounds | 2.3 | 1.7; 2.0 | 3.6 |
| Empty replica until it votes | 74 | 12.6; 17.4 | 6.3 |
| Its CPU time until then | 44 | 7.4; 7.6 | 3.0; 3.8 |
| Its first job list, as the leader | 0.5 | 0.5; 1.1 | 1.1 |
| Its backfill, as the leader | not timed | 153, at 2.5 instead of 5 rounds/s | |
| Prune of 1% of the rounds | 1.0 | 1.3; 0.8 | 1.4 |
| Prune of all 200 jobs | 61 | 28; 62 | 29, then 13 |

| Change | Its own gain |
|---|---|
| The state after a batch from the next segment's header, not from a replay | 35 ms per batch of 8 MB: 9 s of CPU time at 1,000,000 rounds (calculated) |
| A prune reads four jobs' checkpoints at a time | 29 s to 13 s for 200 jobs. It grows with the jobs that it prunes, not with the log |

The scan takes 2 to 3 ms per segment of 540 KB, against 35 ms to decode and apply it, and 0.5 ms for the CRC and SHA-256 of its bytes alone. It is 45% of the joiner's profile; TLS and copies are most of the rest.

An idle machine then took 30.8 s at 1,000,000 rounds. To make the scan cheaper, the copy of 200,000 rounds was timed alone, over TLS and onto a disk, with the versions side by side at a load of 135:

| Scan | CPU time of the copy, s | Gain |
|---|---|---|
| Split the frames, then decode each record twice | 5.88, 6.29, 5.75 | |
| A tighter frame loop, a regular expression for the entry and its `previous_hash`, no second split, and no copy out of the reply | 4.97, 5.33, 4.92 | 15% |
| The same in one pass, without lists | 4.51, 5.07, 4.59 | 21% |

Per segment, the frame loop saved 0.4 ms and the expression 0.4 ms. Every CRC and every link of the hash chain is still checked. A record with another layout would fall back to the copy by records, and a test matches those of all releases.
The single pass was slower on one cached segment (2.2 against 1.8 ms) and faster in the copy, where the data is cold. Decoding all records in one call gained nothing.
Whole joins in a cluster showed no difference at that load (11.8 and 14.8 s of CPU time before, 12.6 and 14.1 s with the second row): they took 37 to 45 s, mostly in fsyncs, while the replica also served rounds.
**Rejected** (`859e1db6`): it ties the copy to MessagePack's byte layout through a regular expression, and no whole join was shown to gain.

**Each header repeated the costs of all ended jobs,** 131 KB of that segment after 100 jobs. Compression would only lower the slope. Referring to an earlier header would end
the segments' independence, on which a start, a repair and this copy rely. The costs have since [left the log's state](../bugs/segments-repeated-all-costs.md).

| Way out | Why it was not taken |
|---|---|
| A file of ended jobs' costs, named by its digest in the header | The copy, the repair, backups and restores would each need it, and a replica without it must not lead |
| One sum per site instead of each job's costs | A site's ledger is the maximum of its own and the logged cost for each job and data set. A maximum of sums can be lower than that |
| zlib for the header | A damaged header is recomputed and must keep its size, which zlib does not promise between versions |

## What failed

- Searching a frame for the previous hash, instead of decoding that field, gained nothing: 2.7 against 2.1 ms.
- The first backfill took 512 entries per step under the store's lock. Each step ends in a `syncfs`, which took 0.5 s on a busy disk: 39 s for 20,000 rounds, during which the replica's appends waited.
  It now takes 8,192, and excludes only a prune's deletions.
- A prune that arrives during the backfill finds its checkpoint absent. The search for an earlier one would have read the whole log once per job, so it stops at a deferred checkpoint, which the scrubber fetches.

100 long simulation seeds with segments of 2 entries and deferral from 3 on found no violation. They reached it rarely: 55 batches in all.
