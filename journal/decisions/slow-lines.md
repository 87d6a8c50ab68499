# Large updates on slow lines

**Problem.** Every timeout counted seconds or whole messages. With 1.5 million parameters on 2 Mbit/s uplinks an upload
took 13 s and was cut off at 8.75 s: 0 of 3 rounds in 45 s. One site at 256 kbit/s was in no round at the default size.
A snapshot of 4 million parameters takes 26 s at 10 Mbit/s, and the hospital dropped a connection after 12 s without a
whole frame. Reading the other timers found three more of the kind: the leader ended a session after 30 s without a
message, a repeated Hello made it send the snapshot again, and a new leader gave an inherited round 8 s at any size.

## Options

| Option | Result |
|---|---|
| A larger `timeout_s` | Works only if the operator knows the slowest line. Key must outlive the timeout, so it also shrinks the stock |
| Always assume 256 kbit/s | 12 million parameters would need 800 s, most of the key's lifetime |
| Measure each upload; assume 256 kbit/s only before the first | Chosen. The assumption may claim a quarter of the lifetime, a measurement half |
| Chunks as protocol messages | Both state machines and the fault injector would have to know them |
| Chunks below the messages, resumed by a hash of the received prefix | Chosen. Nothing is hashed until a connection breaks |

Resumption needs the same bytes again. So the snapshot left the Welcome, which differs at each attempt, and the leader
keeps offering one snapshot until the aggregates since then are larger. All connections now share that one copy.

An evaluation's upload is so short that it measures latency. Scaled to 12 million values it would predict minutes, so only
uploads of the largest size count.

## Results

| Case | Before | After |
|---|---|---|
| `slow_uplinks` | no round | 27 saved, none abandoned, 38.0 participants; 8.8 s per round, of which the upload needs about 6 |
| One site at 256 kbit/s, default size and interval; one round | left out | included |
| One site at 1 Mbit/s under `reference`, 100 s | 0 of 56 rounds | 6 of 97; the others fall to 113,000 updates/h |
| Restart with 4 million parameters at 10 Mbit/s, cut off for 15 s in mid-snapshot | never rejoined, even without the cut | misses one round of 20 s |

## Large models on fast lines

`whole_network` first lost every second round, and not to a timeout of the round. Forty uploads of 15 MB were added in
one iteration of the event loop, the heartbeats between the coordinators stopped for over 2 s, and the leader was deposed.
Large frames now take one iteration each, and long sums are decoded in a thread. Together: 5 of 5 rounds, against 2 of 4.
With 32 million parameters and 20 hospitals, 2 of 2 rounds were saved; a hospital took 776 MB and the coordinator 1,959 MB.
