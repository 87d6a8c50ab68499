# Handing the leadership over

A leader whose link fell to 10 Mbit/s kept leading beside two healthy replicas, and the throughput on separate machines fell from
131,400 updates per hour to 9,600. With its disk at 50 operations per second it was 55,400, and the status said healthy.
Figures below are from quiet 8-core machines.

## The mechanism

| Option | Verdict |
|---|---|
| Resign, and let the others elect | What a restart did. It cannot choose the successor, and if none can take over, nobody leads. |
| A new etcd transaction that names the successor | A second way to get a term, and so a second proof. |
| Name a successor in the report, drain, then let it run the ordinary `AcquireTerm` | **Chosen.** The leader keeps its term until etcd fences it. |

The search visits 69,138 states from a handover during a commit, with one more fault anywhere. Both it and the simulation find
a planted successor that trusts its own log instead of etcd's head. On real processes with 14 hospitals and no pacing, 9 restarts by
`padsum restart`, 6 handovers and 9 SIGTERMs abandoned none of 740 rounds; a leader stopped within 0.9 to 1.9 s.

A commit now takes any majority. The leader keeps what its disk lacks in memory and sends it to followers from there. Entries that change
the voters still wait for its disk, because it reads the voters from its store. The veto had to learn of those entries, or a hospital
would have stopped the rounds with an entry that the leader had just committed. This alone removes the cost of the slow disk: rounds
kept their rate during the 15 to 23 s before the handover. Relaying transactions through a peer does the same for a paused etcd member, which now delays the commits by 0.6 to 1.3 s instead of 8.5 s.

## Measuring a link

| Option | Verdict |
|---|---|
| Heartbeat or commit latency | If all links are narrow, only the leader's is full, so every leader looks worst. Rejected on paper. |
| Each node's peak traffic | Idle followers have none, and remembered peaks are wrong when all links slow down together. Rejected on paper. |
| Constant probes | Telling 10 Mbit/s from more takes megabytes, because of slow start. Too much for an idle federation. |
| All replicas probe at once after an unusually late commit, and count all their traffic | **Chosen.** |

The first probe echoed its filler and counted the busier direction. But socket buffers hide when sent bytes leave: a leader that
is still draining a published model sends nothing new and gets little of its own link. The directions are now separate, and the
sending rate is the highest over the last 30 s. A link that is slow only outwards is therefore found later.

## Wrong guesses

- *"Only a round in progress can be late."* A fault during the publication of a model delayed the next round's start, and no probe ran for 3.6 s.
- *"Four probes in reserve are plenty."* The wait for hospitals at start-up used them in 2 s, and a fault then went unnoticed for 11 s.
- *"Comparing replicas is enough against flapping."* With 150 hospitals on two cores, hospitals connected to the replicas at different
  speeds, and there were two handovers. A process that is short of CPU now discounts its own measurements; the same run had none.
  Neither had `reference` on two cores, nor 50 s of 1 s fsyncs or of 10 Mbit/s at all three coordinators.
- *"The successor can take its term at once."* It needs etcd, whose leader is behind the slow link. See the table.

| With the leader's link at 10 Mbit/s | Longest gap per fault, s |
|---|---|
| 0.2.0 | 15.1, and rounds stay slow |
| Handover; etcd's leadership follows the named successor | 6.9 to 7.7 |
| The same, if the harness's proxy merges small queued writes as TCP does | 3.1 to 4.1 |
| Unchanged proxy; etcd's leadership moves after the first slow probe | 2.8 to 7.3 |
| That, and etcd heartbeats every 100 ms instead of 50 | 2.4 to 6.6; not kept |
| Instead, a member that still leads etcd at the handover is killed | **2.5 to 4.9** in nine faults |

The proxy gives each small write a whole turn, so etcd's heartbeats queue for seconds. A real link with a deep queue can do the same.
The likely reason why the early move is not enough: etcd abandons a transfer unless the target's acknowledgement arrives within the election timeout.

`degraded_leader` now gives 154,640, 152,020 and 153,940 updates per hour with longest gaps of 2.9, 4.8 and 4.3 s; 0.2.0 gave 49,000 and 15.1 s.
The handover alone, on the old scheduler and data path, gave 134,100. Lossy links were not tried here.

## Failing over sooner

After a pause or a partition, 2 s of silence dominated the gap. A plain timeout of 0.5 s would fire on one garbage collection.
But no term can be taken before etcd has elected a new leader anyway, and the leader's etcd member is a separate process that a stall
of Python does not touch. So 0.45 s of silence counts only together with that election. Besides, etcd's election timeout fell from 600 to 500 ms,
its winner is the first candidate (one round trip less per commit), and followers keep their connections to each other open (two round trips
less for the first commit: 0.26 to 0.36 s before, 0.17 to 0.26 s after). A first version let one paused peer's slow heartbeat lengthen the timeout for all peers, which gave a gap of 3.8 s.

| Longest gap, s | 0.2.0 | These changes alone | With the new scheduler and data path |
|---|---|---|---|
| `leader_failover` | 3.48 | 2.41 | 1.94, 1.93, 1.94 |
| `wan_failover` | 4.29 | 2.80 | 2.49, 2.84, 2.69 |

A round that the dying leader commits without learning of it is no boundary for the report, so some gaps are about 0.6 s shorter than shown.
