# Copying a long log to a replaced coordinator

**Problem.** A wiped replica took 100 s for 7,000 small rounds. Until it votes, three coordinators tolerate no further
fault, and a job of weeks has 100,000 rounds.

`benchmarks/catch_up.py` fills the replicas with an earlier job, runs `reference` and wipes a follower. Its time includes
about 8 s of restart, admission and etcd's promotion. All runs are single ones on 8 cores, where all nodes share one disk
that writes 260 to 310 MB/s sequentially. Aggregates have 100 KB unless stated.

| Version | Rounds | Time | MB/s | Round rate during the copy |
|---|---|---|---|---|
| 0.2.0: fetch a batch, then two fsyncs per blob | 30,000 | 258 s | 12 | 105% |
| The same, aggregates of 1 KB | 30,000 | 124 s | 0.8 | 108% |
| Prefetched batches, one thread hop per batch at the source, 16 writer threads (commit `28f8ae8`) | 30,000 | 97 s | 32 | 103% |
| The same, aggregates of 1 KB | 30,000 | 51 s | 2 | 101% |
| One `syncfs` per batch instead of the threads, batches of 8 MB | 100,000 | 248 s | 41 | 97% |
| The same, from a follower | 20,000 | 30 s | 69 | 96% |

**The wrong guess** was that the disk's operations per second bound the threaded version. The run with 1 KB aggregates
showed that it was the CPU: each file takes about 15 system calls, each of which gives up the interpreter lock and
contends for it with 15 other threads, which cost 1 ms per file. The disk alone, with batches of 20 and 160 files:

| Way to make a batch durable | MB/s |
|---|---|
| 16 threads: temporary file, fsync, rename, fsync of the directory | 122; 186 |
| One thread in phases: write all and start their writeback, fsync all, rename all, fsync the directories | 152; 193 |
| Write all, `syncfs`, rename all, `syncfs` | 300; 439 |

Blobs are named by their digest and verified on every read, and their log entry is written after them. A new blob therefore
needs no temporary name: a torn one belongs to no entry, and the next copy replaces it atomically. That leaves three
system calls per file and one `syncfs`. It also flushes other programs' files, so a commit, which has at most a few
blobs, keeps its own fsyncs. Linux reports write errors through `syncfs` since 5.8; on older kernels the scrubber finds them.

**Not built:** packing old aggregates into large files. It would remove the per-file cost, but needs a new format and a
migration, and a prune would have to rewrite files. In the last run, half of the writer's time is `write` itself.
