# One data path over many machines

**Problem.** Every byte passed through the leader's machine: 310 MB per round at 1,000 hospitals, while the followers' links
were idle. Hospitals that reached only followers were in no round. The child processes of [aggregators](aggregators.md)
were outside the simulation, and had three faults that it would have found: a frame with one snapshot per hospital, a
frame limit that forgot inherited rounds, and one faulty upload that turned them all off.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| What goes through an aggregator | Only payloads, with control straight to the leader; the whole session | The session. The leader must not hold 3,000 connections, and a hospital without a route to it needs the relay anyway |
| What a hospital speaks | A new protocol; the old one | The old one. An aggregator announces its leader's term, so the lying coordinator and the harness needed no change |
| The leader's own aggregator | A special case; the same class on a queue | The same class. It hands uploads over whole, so the direct path has no second copy and no extra round trip |
| Who assigns hospitals | A hash at each hospital; the leader | The leader. A hash puts up to 9 of 40 on one of 8 nodes, and `id mod count` follows the regions. The hash remains as the first guess and for the standby |
| Moving a session | Sequence numbers that hide the move; a pause of the rounds | The pause. It costs about one round's latency, and no state |
| Finding a wrong partial sum | The checksums after unmasking, then disable all; its tags | Tags. Unmasking the sum's tags with the expected tags of the responses must give zero. That costs one hash per round, and one per partial sum only after a failure. The round is not lost, and a faulty hospital blames no aggregator |
| A lost upload | Abandon the round; request it again, then select another list | The latter. It is safe until the list is committed |
| An aggregator's blobs | It fetches on a miss; the leader mirrors its cache | The mirror. A miss would need a queue per hospital, and could fail for good |
| Interrupted uploads | Resume them too; start again | Start again, as another aggregator has no prefix anyway. So a hospital leaves a silent route only for one that has just answered a probe |

## `narrow_coordinators`

Updates per hour on 8-core machines, in single runs of 60 to 100 s. Release 0.2.0 gives 19,880. The three links must take in
89 MB per round (uploads 70, replicas 7, partial sums 5, responses 4, publication 3), which allows 53,000. With five nodes,
the leader's link binds: 16 MB of partial sums and responses allow 95,000.

| Change, cumulative | 3 coordinators | With 5 nodes |
|---|---|---|
| Spread after the first measured round | 25,560 | 32,600 |
| The next round opens when the uploads end, not at the close | 29,745 | 37,491 (34,920 at the list; 30,240 at the close) |
| Hospitals are placed at their Hello; partial sums are requested before the previous round has closed; √n aggregators; fewer moves | 33,804 | 44,820 |
| Rejected: a delay-based window for large messages, and round messages that overtake aggregates | 31,356 | 48,240 |
| Rejected: that, and hospitals' transfers pause for the servers' | 31,320 | 47,232 |

The limit is now latency, not a link. A round takes 7 to 9 s from its plan to its publication, and three may be active. A link
is shared equally by its connections, so a partial sum, and then each of two replications, gets one share in fourteen, and a
confirmation waits behind megabytes in the network's queue. Commit `cd57039` has both remedies. The window removed the
waiting (1.5 s to 0.1 s), but precedence idled the followers' links, since both share the leader's uplink. Whole runs of the final code
give 33,140 and 46,320. Five active rounds instead of three give 34,860 and 53,360, too little for staler updates. Untried:
merging partial sums at the followers.

## Separate machines

Three regions, 40 to 80 ms, large packets, 26 machines of 8 cores: 5 for coordinators, 3 for aggregators, 3 for key servers,
15 for hospitals. Single runs of 60 to 90 s, without their first seconds.

| `hospitals_1000`, cumulative | Updates/h | Participants |
|---|---|---|
| 0.2.0 | 1,300,000 | |
| 9 aggregator nodes, 9 key servers | 2,300,000 | 836 |
| 15 nodes; the next round opens when the uploads end | 2,560,000 | 805 |
| 18 nodes and key servers; the status is reused, and manifests are split once (27% and 6% of the leader's time) | 2,450,000, with 3 lost rounds; 3,500,000 between them | 797 |
| A wider margin between the expected list and the plan's minimum | 3,060,000 | 778 |

With the final code and 18 key servers, no aggregator node gives 2,000,000 (790 participants, one lost round), and three give
3,080,000 (755). A dropout is absent for 1.3 s, so a shorter cycle leaves more of them out: the two goals of 3,000,000 and 800 conflict.
The key allows 5,500,000. No machine was over 35% busy; the upload phase binds, in which 425 MB arrive within 0.5 s.

| `hospitals_3000`, 21 nodes and 21 key servers | Updates/h | Participants |
|---|---|---|
| As above | 3,880,000 | 2,698 |
| The next round opens once four fifths of the roster have uploaded | 4,650,000 | 2,513 |

The machines are half busy, and the leader uses three quarters of a core. Each round moves 1.2 GB of uploads and twice that
in key. Half of the uploads arrive after 1.1 s, 98% after 1.8 s and the last after up to 3 s; the round is saved after 5 s.
With three active rounds that allows a cycle of 1.7 s, and 6,000,000 needs 1.5 s. Not awaiting the last 1% would close that
gap on paper, but would always leave out the same slow sites.

## A hospital's slow disk

Its fsyncs now run in threads. An upload still waits until its line in the record of sent data is durable, so with 2 s per fsync
a hospital joined 7 of 48 unpaced rounds (before: 1 of 52), and waiting for it cost a quarter of the throughput. Sending first
would let a power loss erase the record of an update that has left.

## What went wrong

- **A new route was left at once.** A standby connection is silent for 2 s between beacons, which exceeded the timeout of a
  session. One simulated rolling restart in ten lost a round to it.
- **Fewer handshakes caused handovers.** Once standby routes were dialed only after 5 s, the leader counted fewer hospitals than its
  followers. A coordinator now counts those that report a route to it.
- **One early move blocked the real one.** Its Redirect waited behind a snapshot, and the next move waited twenty times as long.
  Moves are now weighed against their pause, and a new hospital is placed at its Hello.
- **Rebalancing cost more than it gained:** a pause of 4 to 8 s to move 3 of 40 hospitals. A pause now counts fivefold.
- **The first guess for the tail at 1,000 hospitals was a share of pending uploads** (`75a5d76`). It would have shortened lists that
  were already short, and was never run.
