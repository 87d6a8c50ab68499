# Flow control and order on shared connections

**Problem.** All jobs share one connection per hospital and one link per aggregator. With 448 MB of models, [a restarted hospital never rejoined](../bugs/restarted-hospital-never-rejoins.md), and [one transfer stopped the other jobs](../bugs/transfer-delays-other-jobs.md) for up to 117 s.
The limits allow 128 jobs of 400 MB. Nodes of 0.5.0 must keep working beside the new ones, so no message may change. The options were compared by reasoning, and only the chosen ones were run.

| Option for catch-ups | Result |
|---|---|
| Only add up the jobs' limits on unsent bytes | Enough for 448 MB. But the leader would hold two more copies of all 51 GB, and a hospital drops partial blobs above 4 GiB, so interleaved models would never complete |
| The hospital subscribes to one job at a time | It does not help a hospital of 0.5.0 |
| Credits in new messages | It needs the next cluster version |
| One catch-up at a time | A model of 1 MB would wait for one of 400 MB |
| **A window of 128 MiB per session, which counts only catch-ups up to twice the new one's size** | Chosen. The `Status` that follows every `JobAccepted` is the acknowledgement. Each doubling of the size has at most one window or one model in transit |

With it, the 14 jobs' two restarted hospitals were back in time for a round 8 s after their start.

| Option for barriers | Result |
|---|---|
| Let a roster change's `SessionAccepted` overtake | It has the costs and active rounds. An older `CostsChanged` would then replace newer costs |
| Drop the queued frames | Right only for a new term, since a session that continues would miss messages |
| **Give the session's stream priority, and end the connection if a true barrier waits for 3 s** | Chosen. A broken connection is a tested path, and blobs continue at their offsets |

A large response could have had a stream of its own. It would then share the line with the next round's upload of its own job and take twice as long, so it is urgent within the job's stream instead.
That can deadlock: the overtaken uploads may hold all slots. A response without a slot therefore lets its upload finish first.
