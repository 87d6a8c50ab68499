# Separate machines

**Problem.** On one machine a kill keeps the page cache, a partition is a proxy, and every process has the same clock.
Only separate machines test fsync, half-open connections and TCP over a long round trip. And no earlier run had combined
400 hospitals with a failover.

All runs used `padsum bench-machines` on AMD EPYC virtual machines in three sites, with emulated round trips of 40, 60 and
80 ms. The traffic ran through tunnels that use the machines' own cores, so the CPU loads include them, and speeds can
differ by a factor of 2 between machines. Key servers were spread over the sites too, so most key requests crossed one
of those links; a real key device stands in its hospital. Each figure is from one run.

## Faults at 40 hospitals

18 machines with 2 cores each: 5 coordinators (2 + 2 + 1 by site), 3 key servers, and 10 with 4 hospitals each. A power
loss drops the unsynced writes to the data directories and closes no connection; the history was on another disk.

Two federations shared the machines and so the faults. One had the reference size, 150,000 parameters at 10,000 B/s per
link. The other had 1,000 parameters at 1,000 B/s, which makes a history small enough to keep. Both had a key lifetime of
120 s, five dropouts per round, an 8 s pause of the leader every 170 s, two hospitals with a 30 s old disk every 150 s,
and one hospital paused for 130 s. Machine faults were drawn at random, about 10 s apart; a third of the first run was a
fixed list of overlapping ones.

| | First run | Second run, after 1 to 3 and 6 below |
|---|---|---|
| Duration | 1,290 s | 1,290 s |
| Power losses: all coordinators at once | 8 | 7 |
| of these, with every other machine too | 1 | 1 |
| a whole site; all hospitals | 4; 4 | 11; 1 |
| one coordinator; hospital machine; key server | 6; 2; 3 | 5; 6; 7 |
| Partitions, also one-way and between two of three sites | 15 | 20 |
| Pauses of one machine or of all coordinators | 7 | 4 |
| Clock changes for 40 s, between -2 days and +1 day | 10 | 14 |
| Machines replaced by empty ones | a coordinator, 4 hospitals | a coordinator, 4 hospitals, a key server |
| Also | disks capped at 150 to 300 IOPS, 5% packet loss | coordinators' disks capped at 150 IOPS |
| Saved rounds, full size and small | 471 and 711 | 451 and 772 |
| Updates/h, full size and small | 42,240 and 60,430 | 39,513 and 62,590 |
| Longest gap, full size and small | 35.6 and 30.4 s | 18.9 and 18.7 s |
| Violations; processes that ended by themselves | **0**; 0 | **0**; 0 |
| `padsum verify` | P1 to P7 held | P2 incomplete, the others held |

In the second run a key server's machine failed for real after about 7 minutes, and its log was lost with it. So expiry is
not shown for a tenth of the key uses; reuse is still checked from the hospitals' logs. The two runs drew different faults,
so their gaps are no measure of the fixes.

The report counts by wall clock, and missed 27 and 22 of the first run's rounds because their leader's clock had been
moved. The table uses monotonic times.

**The long gaps** that were examined all cover injected faults, most of them two or three: for example 35 s for two paused
leaders and a power loss of all coordinators. After a power loss of all five, the first round was saved 2 to 11 s after the
last process had started, or 15 s when a partition followed. Once they lost power while one of them was being replaced, and
the other four recovered with the hospitals as witnesses. No run needed `padsum recover`.

## 150 and 400 hospitals

28 machines: 5 coordinators with 8 cores, 8 key servers with 2, and 15 with 8 cores for 10 or 27 hospitals each. The
scenarios are `hospitals_150` and `hospitals_400` (150,000 parameters, uneven links, one hospital in eight drops out),
extended to 270 s. Rates and loads are for the first 180 s, from empty pools. At 185 s the leader is killed; at 225 s the
next one is paused, which closes no connection. No run had a violation or missing evidence. Unrelated
speed work also entered between the runs.

| Hospitals | Run | Updates/h | Participants | Gap, killed leader | Gap, paused leader | Rounds lost in all |
|---|---|---|---|---|---|---|
| 150 | first | 220,140 | 131 | 58 s, see 1 | | 4 |
| 150 | after 1 to 3, and 6 | **240,680** | 129 | **3.5 s** | **6.4 s** | 1 |
| 400 | after 1 | 281,780 | 261 | 9.2 s | 12.8 s | 6 |
| 400 | after 1 to 3, and 6 | 406,860 | 357 | 10.5 s | 15.6 s | 3 |
| 400 | after all | **393,000** | 357 | **6.9 s** | **7.9 s** | 1 |

Busy cores per machine in the bold runs: the mean, and in parentheses the busiest second.

| Machines | 150 hospitals | 400 hospitals |
|---|---|---|
| Leader | 1.42 (2.0) | 1.92 (2.9) |
| 4 followers | 0.18, 0.33, 0.34, 0.43 (0.8) | 0.19, 0.34, 0.39, 0.47 (0.9) |
| 8 key servers | 0.17 to 0.33 (1.2) | 0.27 to 0.39 (1.4) |
| 15 hospital machines | 0.36 to 0.68 (1.3) | 0.68 to 1.03 (3.3) |
| Median round | 1.9 s | 3.1 s |
| Peak memory of a coordinator, key server, hospital | 435, 196, 96 MB | 792, 672, 108 MB |

At 400 hospitals a spot check showed the leader's process at 94% of one core. No other process is near a limit.

## What failed

1. **One fault killed four leaders.** The 58 s gap looked like a failed election. But each machine's harness asked for the
   leader by itself, and one that asked late found the successor and killed that too. The replicas survived it. Machines now
   look the leader up 3 s ahead. The first 40-hospital run has the same flaw, as extra pauses.
2. **A third of 400 hospitals were suspended** for "too many links have no key", all at the third site. The first guess was
   that site's latency. The cause was the client's limit on a key reply, 64 bytes per link with nothing for the fixed
   header: a reply for one link is 65 bytes over its key once the peer's ID exceeds 127. Hospitals with high IDs often have a
   single holder on the last key server, so that link failed on top of their planned skips. The fix raised the mean list from 261
   to 357.
3. **400 starting hospitals deposed the leader.** After one fence it sent every model snapshot in a single poll, and was
   silent for about 3.7 s. It now welcomes four hospitals per poll; the later runs kept their first leader.
4. **Both failovers at 400 lost their first round.** 20 and 16 of 64 holders dropped out, against 14 spares and an expected 8.
   Holders are chosen for their stock, and hospitals that often drop out have spent the least. An old leader knows their
   failure rates; a new one picks exactly them. Its first round now plans for a quarter of a holder subset to fail, which
   costs that round 23% more key. Seeding the rates from the log was the alternative, but the log shows only the failures
   before the upload, and reading it would delay the failover.
5. **A new leader imported SciPy** for the epsilon in its first status reply. Although that ran in a thread, the first round
   took 3.6 and 4.2 s to close, and two followers briefly gave the leader up. The status now bisects the privacy profile, and
   that round closes in 2.1 and 2.6 s. 4 and 5 were measured only together.
6. **A silent site held each round for the whole 12.5 s timeout,** in the first 40-hospital run. A round now ends once it
   waits only for silent hospitals.

A wrong lead: processes took 5 s to start, and leaders stalled for seconds. The machines' environment disabled Python's
bytecode cache, so each start compiled every library. That affects the first 150-hospital run and about the first 8 minutes
of the first fault run.
