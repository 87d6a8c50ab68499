# The history checker

It must be independent of the code that it checks, work across machines without synchronized clocks, survive killed
processes without passing vacuously, and handle gigabytes. Timings: one core of a shared 32-core AMD EPYC machine under a
load of about 60, one run each.

## Decisions

**Three outcomes, not two.** Treating absent events as violations fails every power-loss run; ignoring them passes an
empty directory. An absence is a violation only where one process's log is unbroken from that round to a later one, and
otherwise a named gap. The audit log marks events that it could not write, for the same reason.

**Saved rounds come from the replicas' files too.** A leader can die between a commit and its event. From events alone,
exactly the rounds around a failover would escape P3 and P5.

**No wall clock.** Expiry compares two durations: the key server's remaining lifetime, and the hospital's time from request
to use. P3's order comes from the leader's own log, and each acknowledgement is matched with that replica's fsync event.

**Key IDs are sorted on disk.** A 20,000-round soak has 31 million key IDs with four rows each; a Python dictionary would
need several gigabytes (by calculation). Merging the logs by round was rejected, because standard-only devices record no
round and paused hospitals make late requests. Rows of 33 bytes are partitioned by hash into temporary files, and each
partition is sorted and checked with array operations. Whole IDs are compared, so a hash collision is no false alarm.

| Synthetic history | Size | Key uses | Time | Peak memory |
|---|---|---|---|---|
| 400 hospitals, 64 holders, 150,000 values, 30 rounds | 1.9 GB | 1.5 million | 7.3 s | 108 MB |
| 40 hospitals, 200 values, 2,000 rounds | 0.9 GB | 6.2 million | 26 s | 120 MB |

The profile of the second is flat: JSON decoding, the largest item, is a tenth. Per-round facts stay in memory as bit masks,
so memory still grows with the round count. Scanning logs in parallel would be the next step; it has not been needed.

## Bugs planted in the real daemons

Each ran for 5 s on 13 hospitals. The unmodified control had no violation and no gap.

| Planted bug | Reported under |
|---|---|
| Two signatures suffice to unmask | P1 |
| Unlisted pads are not destroyed | P2 |
| The key server repeats key IDs | P2 |
| The leader commits without waiting for a follower | P3 |
| A version is shown twice | P4 |
| One value of the aggregate is off by one | P5 |
| A list of nine | P6 |
| Pads are expanded from 48-byte seeds | P7 |

Each was reported under that promise only. The first attempt at the P3 bug went unreported, because the edit lowered a
test that runs only after a follower has answered, so the cluster was still correct.

## False alarms found by review

- Rotation can cut a log between a holder's use of pads and its response, which looked like an incomplete response. The
  first rotation test used four file counts and missed it; the test now cuts the log at every event of a round.
- A live deployment's replicas are read or copied at different times, so a round in the latest copy looked lost in the
  others. There, a replica counts against a round only if its own evidence reaches that round.
