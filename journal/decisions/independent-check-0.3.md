# An independent check of the promises of 0.3.0

A model that had written none of 0.3.0 repeated the [first check](independent-check.md) on separate machines, at the reference
size and with privacy on. It found no violation, crash or lasting stall there. It found and fixed two faults in the detection of a
degraded leader, so those two fixes have had no independent review.

## What is promised, and how it was checked

| Promise | `padsum verify` | The check's own script |
|---|---|---|
| P1: nobody sees another hospital's update | the rules of the privacy argument | only one list per round gets responses |
| P2: no key is used twice, after expiry or after its round | every key ID, against the key servers' deliveries | |
| P3: a saved round is on disk at a majority | acknowledgements and files | two writes precede the first sight of the round, within 50 ms of clock error; entry and aggregate are intact on two disks at the end, **and after each power loss of all coordinators, before any restart** |
| P4: versions increase, also across restarts | yes | per hospital over all of its processes and disks; each version's digest is the saved one |
| P5: the aggregate is the exact sum | yes | a 64-bit linear fingerprint of the stored aggregate equals the sum of the hospitals' |
| P6: a revealed sum covers 10 hospitals | yes | every answered list has 14 (10 + T) that each recorded an update |
| P7: protection is never lowered | every plan | |
| Rounds resume, with all hospitals | | every gap above 3 s has a fault as its cause; all 40 are in the last 15 rounds |
| A handover loses no round; the status names the cause; nothing flaps | | the leader's events, and the status every 2 s |

`padsum verify` ran with `--summarize` on each machine, then `--merge`. The script has 120 lines, imports nothing from padsum,
and is not part of the project. It reported each of five errors planted in a record: a wrong sum, a missing copy at the end and
after a power loss, a lower version, and a short list. Both read the daemons' own events and recorded updates. Unlike the first
check, this one did not record frames or pad bytes, so it says nothing about the masking arithmetic.

## Machines and faults

Thirteen virtual machines of 1 to 4 cores, whose speeds can differ by a factor of 2: three coordinators, two aggregator nodes and
six machines of hospitals in three regions 40, 60 and 80 ms apart, and two machines of key servers without delay. There were 40
hospitals, 150,000 parameters and five dropouts in every round. A power loss discards unsynced writes.

Schedule A lasts 480 s, with uneven links and a key lifetime of 120 s. Gaps are the longest time between saved rounds, outage included.

| At, s | Fault | Gap, s: run 1 | Run 3 | Run 4 |
|---|---|---|---|---|
| 10, 330 | 156 links dead for 60 s; from 20, all links of two hospitals for 30 s | | | |
| 30 | Empty disks at the leader and 6 hospitals, old disks at 8 | 8.6 | 5.3 | 5.5 |
| 60 | Old disks at the leader and all 40 hospitals | 6.8 | 7.6 | 8.2 |
| 88 | Power loss at the leader | < 3 | < 3 | < 3 |
| 118 | The leader is cut off from all | 4.1 | < 3 | 3.4 |
| 146 | The leader is cut off from one follower and its region | 3.3 | 3.5 | < 3 |
| 170, 195 | One way: nobody hears the leader; it hears no follower | < 3 | 3.5 | 3.4 |
| 220 | The leader pauses for 8 s | < 3 | < 3 | < 3 |
| 238 | Power loss at all coordinators for 4 s | 8.1 | 10.5 | 10.1 |
| 262 | Power loss at one aggregator node, while the other pauses | < 3 | 3.5 | 3.3 |
| 290 | The leader's disk at 20 operations/s | < 3 | < 3 | < 3 |
| 311, 322 | Power loss at 7 hospitals; at half of the key servers | 4.7 | < 3 | < 3 |
| 343 | The leader's link at 5 Mbit/s for 18 s | 9.5, 8.1, **no handover** | 7.6 | 10.9 |
| 366 | A region is cut off (in runs 3 and 4, with the leader) | 3.5 | 7.1 | 9.2 |
| 385 | All coordinators killed for 3 s, one with an old disk; 20 empty disks at hospitals | 9.1 | 8.0 | 9.5 |
| 420 | The same, one with an empty disk; 20 old disks at hospitals | 8.9 | 8.3 | 8.5 |
| 442 | Power loss at all coordinators and all hospitals for 6 s | 15.5 | 13.1 | 13.1 |

Five to seven `padsum handover` commands per run moved the leadership between the faults. Each took 1.0 to 2.6 s and abandoned no round.

Schedule B lasts 520 s, without aggregator nodes. After a slow link, a slow disk and a partial partition, it cuts a region off for 90 s, and
the two remaining coordinators lose power meanwhile (gap 10.1 s; they resume without the third). Then a successor loses power during its
handover (the leader stays, and the command says so). All disks are slow for 30 s (no change of leader), all coordinators lose power, and
again 4 s after their restart (18.3 s in all). Last, the hospitals' packets are lost (10%), duplicated and reordered.

| Run | Schedule | Commit | Packets, bytes | Saved rounds | Abandoned | Updates | Key uses | Versions | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 1 | A | `612a31d` | 60,000 | 457 | 7 | 14,253 | 770,226 | 16,848 | 0 |
| 2 | B | `9205794` | 60,000 | 535 | 6 | 16,394 | 1,004,347 | 19,313 | 0 |
| 3 | A | `8833d40`, with both fixes | 1,500 | 368 | 4 | 12,013 | 677,615 | 14,186 | 0 |
| 4 | A | `1fbd3d8` | 1,500 | 379 | 6 | 12,327 | 696,550 | 14,415 | 0 |

All seven promises were `held`, with complete evidence, also in the timed runs below.

## Findings

**A leader at 10 Mbit/s kept leading between distant regions:** 48,840 updates/h for a minute. The harness's proxies delay bytes, but
have no slow start, so `degraded_leader` did not show it. There were two causes:

- A probe of 0.75 s on new connections measured the healthy replicas at 1.3 to 4.7 MB/s, against the leader's 0.8 to 1.4. A probe now lasts eight
  round trips longer, and its second half counts if that was faster. They measure 6 to 15 MB/s in the same fault.
- The slow replica waited 0.375 s for its peers' results, which queue behind its own traffic. It now waits until they are in, or 3 s.

A test fails if any of the three changes is undone; their gains were not measured apart. Afterwards all six such faults led to a
handover, after 3.7 to 6.1 s. The longer probes delay it by up to 1.3 s, and gaps reached 6.6 s at 10 Mbit/s and 10.9 s at 5 Mbit/s, against a target of 6 s. One run of `degraded_leader` on a
loaded machine gave 138,120 updates/h and 6.3 s, because its first probe was discarded as short of CPU. Remembering the peers' earlier
rates was rejected on paper: the leadership would move when all links slow down together.

**A slow disk was never named at an ordinary load.** A leader that used 0.6 of a core counted as short of CPU, and needed ten times the margin.
Writes of 200 ms beside 2 ms passed for 50 s. That cost no throughput, since a commit needs any majority. The margin now grows with busy time over idle time,
up to the same factor of 10. In `reference` on two cores, the leader's share is 0.9 to 1.0 after the start, its writes take up to 23 ms, and it stays.

Not fixed:

- **TCP CUBIC with 0.5% loss is at its target of 110,000 updates/h, with no margin:** one interval gave 110,880, and one with loss inside the regions too 104,220.
  BBR gave 135,780, so asking for it on each socket should help where the kernel offers it. That was not built.
- A route that is cut only between some hospitals and the leader costs little, but the status does not name it.
- With CUBIC and loss on all links, the status once blamed the farthest follower's link. The leader's many connections add up to more than a follower's two.
- After many other faults, the budget of probes can be empty. That delayed the first probe by 6 s in run 1, and can by 20 s.
- With 150 hospitals and five coordinators on two cores that other jobs also used, TLS handshakes timed out, the leadership was handed over four times in 140 s (causes
  `etcd` and `route`), and the harness's start-up timed out without a round. This was one run, and was not repeated on idle cores.

## A slow or half-connected leader

`reference` in the three regions, with 1,500-byte packets, no aggregator nodes, and TCP BBR unless stated. Each row is one interval of 60 s, on `8833d40` or later.

| Fault | 0.2.0, updates/h | 0.3.0 | Longest gap, s | Leader changes | The status named |
|---|---|---|---|---|---|
| None | 131,400 | 148,080 | 1.4 | 0 | nothing |
| The leader's link at 10 Mbit/s | 9,600 | 127,440 | 5.7 | 1, after 4.4 s | its link, after 6 s |
| The leader's disk at 50 operations/s | 55,400 | 142,080 | 1.5 | 1, after 7.1 s | its disk, after 4 s |
| 13 hospitals cannot reach the leader | 61,600 | 144,360 | 2.8 | 0 | no cause: the followers relay them, and it lists their sessions |
| CUBIC | 124,500 | 147,840 | 1.3 | 0 | nothing |
| 0.5% loss between the regions | | 135,780 | 1.6 | 0 | nothing |
| CUBIC, 0.5% loss between the regions | 88,300 | 110,880 | 2.4 | 0 | nothing |
| CUBIC, 0.5% loss of all that coordinators and hospitals send | | 104,220 | 2.8 | 0 | a follower's link |

The figures of 0.2.0 are earlier ones, from other machines of the same kind.
