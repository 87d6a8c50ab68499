# Keeping the leader when everything is slow

**Problem.** With 150 hospitals and five coordinators on two cores, the leadership moved four times in 140 s. Each process there gets
about 1% of a core. In another run, 40 hospitals on three busy cores lost their leader without any fault of a coordinator.

## Causes, in the order in which they appeared

Each row is one run of `hospitals_150` on two cores, with all earlier changes.

| Observation | Cause | Change |
|---|---|---|
| The coordinators never heard each other in 120 s, in two runs of two | Accept queues held 500 to 1,300 connections. A server reached each after its client's timeout of 10 s, did the handshake for nobody, and the retries refilled the queue | A listener empties the kernel's queue, starts with the newest connection, and skips closed ones. A leader existed after 46 s |
| Handover for `no_route`, 16 s into the first term | Load and hospitals that were still connecting excused a low count, but not one below `min_participants` | They excuse both. Followers relay hospitals, so this handover only saves a hop |
| Three etcd members were replaced, and a new generation started | Each status request that timed out after 3 s added a TLS handshake. 30 s without an answer included the coordinator's own stalls | The request has no timeout, and the 30 s count waits instead of seconds |
| Handover for `etcd` | The leader's event loop stalled for 20 s, which counted as etcd's silence, and as the 3 s for which a fault must last | Both count ticks. The failure timeout follows stalls up to 60 s instead of 15 |
| Writes took 0.15 to 0.9 s on a fast disk | A writing thread waits for the interpreter lock during a stall | The margin is at least twice the longest stall |
| No change of leader in two runs, but no round either | Each stall of over 2 s closed the aggregators' links and ended all sessions | The timeouts of links and routes follow the leader's stalls |

**Result, and a miss.** In the last run the first leader stayed for all 3.5 minutes and rounds opened, but all three were abandoned for too few uploads.
0.2.0 saved 4 rounds in 60 s on the same two cores, also with one leader. Why fewer uploads arrive in time was not traced.
One run for 0.4.0, on two cores of a shared machine, kept its first leader throughout, and saved 2 rounds in 180 s, with gaps of up to 88 s. So training goes on, slowly. The hospitals took
three quarters of the CPU time, and the leader answered no status request within 3 s.

The 40 hospitals' leader had resigned because one commit got no answer from etcd in two failure timeouts. A transaction goes through
every replica, so no successor could have taken a term either. It now waits five. The price: if most etcd members hang while all
coordinators run, the new generation starts 6 s later.

Not tried: skipping closed connections alone. In the order of arrival, the first open one is about to time out.
Rejected: a lower priority for hospitals on a shared machine. It would hide the overload instead of surviving it.

## Why the first rounds are lost

In six more runs for 0.4.0, on two cores of a shared machine, the first leader always stayed. Rounds were mostly lost because hospitals gave up on the starved key servers after 3 to 6 s.

| Timeout of a key call | Rounds saved and abandoned | Longest gap |
|---|---|---|
| 1.5 to 6 s, as it is | 0 and 3, and 5 and 3, in 180 s; 11 and 4 in 360 s | Over 180 s; 65 s; 108 s |
| 1.5 to 30 s | 7 and 2, and 5 and 3, in 180 s | 43 s; 57 s |
| 10 to 30 s | 18 and 3 in 360 s | 50 s |

Both attempts were rejected. The higher limit alone gained nothing in the one pair of simultaneous runs (5 and 3 each). The higher minimum helped, but one paused key server of four then
stopped the rounds of 20 hospitals for 25 s instead of 5. Raising it only after a late reply was [undone too](../bugs/slow-key-server.md), so this stays open.

## Two commits that nobody had reviewed

- `c3c09c9` (a write margin that grows with the load) did not cause the handovers: none was for `disk`. But its limit of 0.5 s is below
  the writes above, so it could have.
- `fe295d3` (longer probes) is correct, but paid for the ramp twice and waited for results in between; see [failover-timeline.md](failover-timeline.md).
  It also discarded a probe at a busy share of 0.5, run-queue waits included. On two shared cores a leader at 10 Mbit/s was then never
  found. The limit is now 0.8: with 16 calls in flight, a process that is the bottleneck seldom sleeps.

## Packet loss

Loss limits each connection, and a leader has more of them. Its total of 14.7 MB/s against a follower's 1.9 made the status blame that
follower. A link is now slow if all of its traffic is under a third of a peer's probe traffic alone, which has as many connections.
With only two live replicas, both see the same probe traffic, so neither is blamed.

These runs used real TCP (Reno, since CUBIC was not available there) between four network namespaces, through a forwarder that delays, drops and
queues 1,500-byte packets: three regions 40 to 80 ms apart, 20 hospitals, 150,000 parameters.

| Everywhere at once, one run each | Cores | Changes of leader | Blamed |
|---|---|---|---|
| 0.5% loss for 40 s, then 2% for 35 s, before these changes | 5 | 0 | a follower's link |
| The same, after | 5 | 0 | nothing |
| The same | 2 | 0 | nothing |
| `reference` with fsyncs of 1 s at all coordinators for 45 s | 2 | 0 | nothing |
| `reference` at 40 ms, with 21 hospitals cut from a key server every 20 s (the run that had lost its leader) | 2 | 0 | nothing |

## The budget of probes

Five tokens, one per 20 s, were empty after other faults. But a wait is unusual only beyond the 90th percentile, so first probes limit
themselves to about one commit in ten. They now need no token. Repeats within one wait and routine probes keep 20 s apart.
Rejected on paper: a reserve for waits with rising heartbeat round trips, which fair queueing hides.
