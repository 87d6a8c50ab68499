# Soak

**Question.** A federation runs for weeks. Does anything grow with the rounds, other than the aggregates that are kept?

`padsum bench scenarios/soak.toml --duration 3120` ran alone on an AMD EPYC virtual machine with 8 cores: 14 hospitals,
500 parameters, a key lifetime of 60 s, one dropout in every round, and a follower killed every 5 minutes. The leader ran
throughout.

**29,603 saved rounds over 52 key lifetimes, none abandoned, the longest gap 0.6 s.** P1 to P7 held with complete evidence,
over 10 million checks of key use. 85% of the key expired, so expiry was exercised throughout. The check took about 90 s.

Maxima over 5 minutes, and over the processes of a role:

| From minute | 0 | 10 | 20 | 30 | 40 | 50 |
|---|---|---|---|---|---|---|
| Hospital, MB | 83.3 | 84.5 | 84.5 | 85.0 | 85.1 | 85.1 |
| Key server, MB | 81.7 | 81.7 | 81.7 | 81.7 | 81.7 | 81.7 |
| Coordinator, MB | 174.6 | 181.3 | 185.9 | 197.5 | 203.7 | 204.0 |
| etcd, MB | 76.7 | 89.9 | 97.4 | 109.7 | 111.4 | 114.1 |
| Descriptors: coordinator, etcd | 46, 32 | 46, 31 | 47, 31 | 46, 30 | 46, 32 | 47, 32 |
| Descriptors: hospital, key server | 22, 31 | 22, 31 | 21, 31 | 22, 31 | 22, 31 | 21, 31 |
| etcd's database, MB | 2.1 | 2.2 | 2.2 | 2.5 | 2.5 | 2.5 |
| etcd's directory, MB | 130 | 130 | 130 | 131 | 195 | 195 |

Descriptors, hospitals and key servers are flat. etcd's database holds 30 s of history, so it follows the round rate: it
reached 5.5 MB in a later run at 28 rounds per second. Its directory grew once, by a second 64 MB log file; `max-wals` keeps
two, beside a preallocated one. The memory of the coordinator and of etcd was not flat.

## The coordinator's memory

The leader gained 1 KB per round for 40 minutes, and then nothing for 10. Wrong guesses:

- **A Python object per round.** Two `tracemalloc` snapshots 400 rounds apart differed by a few KB.
- **The scrubber,** because the growth came in bursts. Twelve passes over a replica left the object count unchanged.
- **One malloc arena per thread.** A single arena grew faster.

`mallinfo2` showed fragmentation: the heap grew while the bytes in use and Python's block count did not. From 90 s to the end
of three further runs, without restarts and at three times the key rate:

| | Rounds | Leader's bytes in use | Leader's resident memory | Per round | A follower's |
|---|---|---|---|---|---|
| No change | 13,600 | +2.1 MB | +20.8 MB | 1.5 KB | +14.7 MB |
| `MALLOC_ARENA_MAX=1` | 10,900 | +2.1 MB | +29.4 MB | 2.7 KB | +11.5 MB |
| `malloc_trim` once a minute (chosen) | about 16,000 | +2.7 MB | +8.6 MB | 0.5 KB | +7.8 MB |

About 2 MB of the bytes in use is one early step in every run. With the trim, the leader stayed near 158 MB from 5 to 14
minutes, and rose by 5 MB when the round rate doubled. So nothing leaks, and the trim removes two thirds of the growth; but
19 minutes do not prove a plateau; the last section has the full soak with it. Which allocations fragment the heap is
not known. The trim keeps the allocator's settings, which hold freed buffers from one round to the next.

## etcd's memory

It does not follow the rounds. It rose in steps of 4 to 11 MB, each when a restarted coordinator joined as a new member, and
the steps had nearly stopped by the eighth restart. In a run without restarts it went from 67 to 78 MB while the round rate
tripled. A restart of its own coordinator resets it.

## Restart time

| Saved rounds before the kill | 464 | 3,207 | 6,017 | 8,894 | 11,828 | 14,799 | 18,071 | 21,403 | 23,894 | 26,405 | 29,038 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Opening the log, s | 0.04 | 0.04 | 0.02 | 0.04 | 0.03 | 0.04 | 0.04 | 0.02 | 0.03 | 0.04 | 0.07 |
| Until it is a follower, s | 1.26 | 0.67 | 6.73 | 0.77 | 0.61 | 0.75 | 6.71 | 0.59 | 0.72 | 6.73 | 0.62 |

Both count from the daemon's first event. Starting Python came before that, and took 2.4 to 3.0 s at every restart, because
the test machine had no bytecode cache. Neither time grows with the history.

Three restarts took 6 s longer, always by the same amount. A shorter run reproduced that (AMD EPYC, 32 shared cores):

    padsum bench scenarios/soak.toml --duration 480 \
        --set 'fault=[{at_s=10,duration_s=1,repeat_every_s=13,action="kill",target="follower"}]'

Of its 37 restarts, none of the first 5 was slow. From about 700 rounds on, 12 of 32 took 6.6 to 6.8 s and the others 0.5 to
0.9 s. Every replica voted on the log within 0.6 s, no round was abandoned, and the longest gap was 0.5 s.

**The cause is a race inside etcd, when a new member catches up from a snapshot.** A member opens its client port only after
it has published its name through Raft, and it repeats that request after the request timeout: 5 s plus two election
timeouts, so 6.2 s. Three plain etcd 3.4.16 members with the same timing and snapshot settings showed it without padsum, under
about 30 writes per second:

| The learner catches up from | Joins | Slow, 6.4 to 6.5 s | The others |
|---|---|---|---|
| the Raft log | 25 | 0 | 0.4 s, rising to 1.4 s as the log grew |
| a snapshot, after 8,000 writes | 25 | 13 | 0.4 to 0.6 s |

In the slow joins whose log was read, the member reported "failed to publish local member to cluster through raft", and in
the one read in detail the second attempt took 3 ms. The first guess, a lost request, was mostly wrong: in 12 of the 13,
the leader already listed the member's name after 3 s. So the request had been committed. Presumably its entry reaches the
member inside the snapshot, where it is never applied by itself and so ends no wait. A second guess, that snapshots are sent
only after the 5,000 entries that etcd keeps for slow followers, does not fit either: the slow restarts began near
`snapshot-count`, 2,000 entries at three commits per round.

Nothing was changed. For those 6 s the replica stores and acknowledges entries, but is no etcd voter and no candidate. If one
of the two other coordinators fails just then, the replicas start a new generation instead of holding an election. The
options were rejected by reasoning and not built:

| Option | Why not |
|---|---|
| A `snapshot-count` that is never reached | etcd's memory and the time of a join would grow with the rounds. |
| Replace a learner that is silent for 1 to 2 s | The next one loses the race as often, and a loaded or distant machine would never join. |
| Promote a learner before its client port answers | It could vote in etcd, but still not run a candidate's transaction. Elections and recovery would have to tell the two states apart. |
| A shorter request timeout | Only the election timeout is a setting, and it makes up 1.2 s of the 6.2 s. |

## Disk

| One coordinator after 29,603 rounds | Files | Bytes | Per round |
|---|---|---|---|
| Aggregates, and a checkpoint every 100 rounds | 29,900 | 16.0 MB (122 MB in 4 KB blocks) | 540 B |
| Round log | 174 | 50.8 MB | 1.7 KB |
| Masked sums | 0 | | |

So the round log grows too, and `padsum prune` keeps it. With these tiny updates it exceeds the aggregates; a full-size
aggregate is about 250 KB. A hospital's data directory held two files of 605 bytes in all, and the key server's only the roster.
The benchmark keeps every event, which came to 1.4 GB. A deployed node rotates its audit log at 2 GB.

## Three full runs with the trim

Commit `bc7c639`, 3,600 s each, alone on 8-core AMD EPYC virtual machines: 28,994, 34,240 and 33,182 rounds, none abandoned, no
violation. Cells are the median and, in parentheses, the largest of the runs.

| From minute | 0 | 10 | 20 | 30 | 40 | 50 |
|---|---|---|---|---|---|---|
| Hospital memory, MB | 79.5 (79.5) | 79.5 (79.6) | 79.9 (79.9) | 80.0 (80.0) | 80.1 (80.2) | 80.0 (80.2) |
| Key server memory, MB | 81.4 (81.4) | 77.8 (78.0) | 77.8 (78.0) | 77.8 (78.0) | 77.8 (78.0) | 77.8 (78.0) |
| Coordinator memory, MB | 172.6 (173.2) | 176.5 (178.6) | 179.1 (179.7) | 179.6 (182.6) | 183.2 (184.0) | 181.4 (183.4) |
| etcd memory, MB | 96.5 (97.2) | 97.3 (100.4) | 105.3 (106.2) | 112.2 (112.9) | 112.9 (112.9) | 112.0 (114.3) |
| Hospital descriptors | 21 (21) | 21 (22) | 21 (21) | 21 (21) | 21 (21) | 21 (21) |
| Key server descriptors | 30 (30) | 30 (30) | 30 (30) | 30 (30) | 30 (30) | 30 (30) |
| Coordinator descriptors | 45 (45) | 44 (45) | 45 (45) | 45 (45) | 45 (45) | 45 (45) |
| etcd descriptors | 30 (31) | 29 (30) | 29 (29) | 30 (30) | 29 (30) | 29 (29) |
| Hospital directory, MB | 0.0 (0.0) | 0.0 (0.0) | 0.0 (0.0) | 0.0 (0.0) | 0.0 (0.0) | 0.0 (0.0) |
| Key server directory, MB | 0.0 (0.0) | 0.0 (0.0) | 0.0 (0.0) | 0.0 (0.0) | 0.0 (0.0) | 0.0 (0.0) |
| Coordinator directory, MB | 28.4 (34.2) | 61.5 (62.9) | 95.9 (96.0) | 125.1 (130.1) | 160.8 (164.6) | 195.3 (201.4) |
| etcd directory, MB | 129.9 (130.4) | 130.1 (130.4) | 130.2 (130.4) | 194.2 (194.4) | 194.2 (194.4) | 194.4 (194.7) |
| etcd database, MB | 1.9 (2.4) | 2.1 (2.4) | 2.1 (2.4) | 2.1 (2.4) | 2.1 (2.4) | 2.4 (2.6) |
| Saved rounds so far | 4,896 (5,885) | 10,468 (10,705) | 16,330 (16,347) | 21,280 (22,217) | 27,190 (27,913) | 33,105 (34,168) |

| Coordinator restart | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Saved rounds before it | 582 (594) | 3,155 (3,937) | 5,759 (6,690) | 8,505 (9,043) | 11,501 (11,569) | 14,336 (14,407) | 17,121 (17,247) | 19,784 (20,197) | 21,999 (22,959) | 24,861 (25,812) | 28,027 (28,713) | 30,939 (32,022) |
| Opening the log, s | 0.03 (0.04) | 0.03 (0.04) | 0.03 (0.04) | 0.04 (0.04) | 0.03 (0.03) | 0.04 (0.05) | 0.03 (0.04) | 0.05 (0.06) | 0.03 (0.17) | 0.03 (0.03) | 0.03 (0.06) | 0.04 (0.04) |
| Until it is a follower, s | 0.96 (1.02) | 0.65 (6.65) | 6.82 (6.84) | 6.73 (6.80) | 0.63 (6.71) | 6.70 (6.79) | 0.70 (6.69) | 6.73 (6.90) | 0.76 (6.76) | 0.55 (6.83) | 0.67 (6.71) | 6.64 (6.74) |

The coordinator gained about 10 MB where it had gained 29, which is 0.3 KB per round, and nothing in the last 10 minutes. An hour
still does not prove a plateau. etcd stopped near 113 MB after the eighth restart, the level of the first soak. Its directory again
grew once, by one log file. The slow join is more frequent than the first soak suggested: 16 of 36 restarts.

## The hospital's memory, once sites fail by the clock

A later soak with pauses and partitions showed hospitals rising evenly from 85 to 88 MB over 27,000 rounds. Wrong guesses:

- **An object per round.** `tracemalloc` showed only bounded caches filling, but it ran after a forced collection, which hid the cause.
- **The pad sizes' cache of 16,384 entries.** It held a few dozen.

Without the forced collection, `gc.get_stats` showed that the oldest generation was never collected, and the middle one once in
seven minutes: rounds create almost no cycles. A closed connection is one, with a TLS buffer of 256 KB. Up to nine dead
connections were waiting per hospital. Daemons now collect once a minute, which is cheap because the imports are frozen.

One run of `soak` with two dropouts per round, on two cores, 1,200 rounds. Seven hospitals collected and seven did not; mean
anonymous memory in KB:

| Minute | 1 | 3 | 5 | 7 | 9 |
|---|---|---|---|---|---|
| Without | 46,669 | 47,283 | 47,367 | 47,743 | 48,006 |
| With | 46,653 | 46,872 | 46,852 | 47,023 | 47,043 |

With it, Python's block count is constant, where it rose by 8,000. The buffers still fragment the heap, whose free pages the
trim returns.
