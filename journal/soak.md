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
19 minutes do not prove a plateau, and the full soak has not been repeated with it. Which allocations fragment the heap is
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
this machine had no bytecode cache. Neither time grows with the history.

Three restarts took 6 s longer, always by the same amount. In the one that was examined, the replica had caught up and voted
after 0.3 s, and the rest was its new etcd member. 6.2 s is etcd's request timeout under these settings, so the member's
first request is probably lost; that is not confirmed. Rounds continue meanwhile.

## Disk

| One coordinator after 29,603 rounds | Files | Bytes | Per round |
|---|---|---|---|
| Aggregates, and a checkpoint every 100 rounds | 29,900 | 16.0 MB (122 MB in 4 KB blocks) | 540 B |
| Round log | 174 | 50.8 MB | 1.7 KB |
| Masked sums | 0 | | |

So the round log grows too, and `padsum prune` keeps it. With these tiny updates it exceeds the aggregates; a full-size
aggregate is about 250 KB. A hospital's data directory held two files of 605 bytes in all, and the key server's only the roster.
The benchmark keeps every event, which came to 1.4 GB. A deployed node rotates its audit log at 2 GB.
