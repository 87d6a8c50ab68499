# Where the time of a failover goes

**Problem.** The longest gaps were 2.7 s in `leader_failover` (target 2.5), 3.1 s in `wan_failover` (3.2) and 5.3 s in `degraded_leader` (6),
and 10.9 s between separate machines with the leader at 5 Mbit/s. `benchmarks/failover_timeline.py` prints the steps of each failover of a run.

| Step, s | No delay | 80 ms, five coordinators | Bound by |
|---|---|---|---|
| Last saved round to the fault | 0 to 0.8 | 0 to 1.0 | the key period |
| Fault to the new term | 0.5 to 0.9 | 0.8 to 1.0 | etcd's election timeout, drawn from 0.5 to 1 s, then three round trips |
| `TermStarted` is committed | 0.01 | 0.18 | two round trips |
| Hospitals return, report stock and train | 0.05 to 0.5 | 0.25 | two round trips, or the 0.2 s of training |
| The first round | 0.2 | 0.85 | |
| Instead of the last two: an inherited closed round | 0.15 | 0.5 | |

A closed connection is noticed within 0.05 to 0.4 s, before etcd can elect. So faster detection gains nothing, and the typical failover
was near its floor. The longest gaps had other causes.

| Cause | Cost, s | Change |
|---|---|---|
| A hospital that has just reconnected has no standby route for 5 s, and found the successor after its route's timeout. An inherited round that has lost its spares needs that very hospital | 0.7 to 1.3 | Standby routes are dialed at the first late beacon; [left out](unmerged-branch.md) later |
| A new leader knew no usual wait, so it probed all links during its first round | up to 0.4 | A term's first wait counts as 1.5 s |
| The 0.45 s timeout rose with any replica's stalls, with a handshake in a heartbeat's round trip, and with a replica's own pause | up to 1.5 | Only that peer's stalls and true round trips count |
| A round that the dying leader committed was no boundary in the report | up to one period, in the report only | It ends a gap at its commit. The runs below ended it at the successor's start, which [can understate a gap](changed-tests.md) |

No timeout was shortened. Rejected on paper: a shorter election timeout in etcd, which a loaded machine would reach; and announcing a term
before `TermStarted`, which gains at most two round trips, while the reservation of round IDs still takes two.

From ready to saved, an inherited round at 80 ms took 0.45 to 1.5 s before (7 of 12 over 1.1 s) and 0.5 to 0.8 s after (10 rounds).
Those runs had six faults in 71 s. One of the three new ones ran on a host that took 1,056 s of CPU time from it, and had gaps of up to 5 s.

| Whole runs on 8 quiet cores, seeds 27244 and 12623 | Longest gap, s | Before | Updates/h |
|---|---|---|---|
| `leader_failover` | 2.10 and 1.80; at a fault, 1.50 and 1.80 | 2.7 | 161,820; 162,201 |
| `wan_failover` | 3.07 and 2.58 | 3.1 | 131,500; 132,280 |
| `degraded_leader` | 4.33 and 2.91 | 5.3 | 151,540; 151,260 |

`wan_failover` still has little margin: in its 3.07 s, 1.09 s had passed before the fault. Its throughput is 4% below the published one; other changes
lie in between, and the cause was not traced.

**A wrong guess:** that a probe's verdict could stay open for late results. A partitioned replica measured 0, got its peers' results after the
partition, and suspected its link for ever. As the next leader it kept etcd's leadership away, so its pause took 2 s to detect.

## A slow link

On real TCP in network namespaces ([overload.md](overload.md)), with a queue of 0.5 MB unless stated, one fault each:

| Fault to the new term, s (longest gap) | 10 Mbit/s | 5 Mbit/s | 5 Mbit/s, queue of 1.5 MB |
|---|---|---|---|
| Two probes, each with its ramp and a wait for results | 6.2 (6.5) | 5.6 (3.2 and 3.2) | |
| One probe of two periods; the results travel during the second | 3.8 (5.1) | 4.3 (4.2) | |
| The ramp counts towards its 1.5 s; no drain; no further probe during the handover | **2.6 (3.9)** | **3.1 (4.5)** | **4.1 (5.0)** |

A follower still needs two probes, since nothing waits for it. These were not repeated on separate machines.

## Two races in a planned handover

The simulation found both once the timeouts above no longer hid them. The planned move of etcd's leadership counted as etcd deposing the leader, so 0.45 s
of silence ended a drain with a round open. And a follower that heard of the new term from the old leader first saw no leader, and deposed the successor.
A leader with a successor is no longer suspected, and a new term without a known leader delays a campaign by 0.8 s.

Afterwards, `padsum restart` and then SIGTERM to each coordinator, aggregator node and key server in turn abandoned no round of an unpaced job: none of 230 with
40 hospitals at 40 ms, and none of 357 with 20 hospitals on two cores. The longest gap was 2.5 s. The exhaustive search passed from all 14 start states with one fault.

## `replica_loss_3`

Its worst run had 119,754 updates/h, against 125,388 in 0.2.0, while the medians were 141,552 and 130,104. The records of that run are gone.
Its longest gap was the usual 13 s. The outages add up to a quarter of the scenario, and the key of that time piles up: a third of all key stayed unused
in a repeat on busy cores. So unlike `reference`, this scenario runs at the speed of the CPU, and shows every slowdown of the machine.
Two runs on a quiet host gave 145,206 and 148,878, with 12 to 14% of the key unused. A contended host is therefore the likely cause, but not a confirmed one.
