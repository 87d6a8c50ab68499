# Choosing the participant list

At Close the leader knows which holder lacks which pad. A missing pad costs either the sender or the holder. Finding the
largest list that leaves enough complete holders is a minimum k-union problem, NP-hard in general.

| Rule | Fault |
|---|---|
| Drop every sender with a missing pad | One holder whose key server is down empties the list. |
| Drop every holder with a missing pad | One sender that names unknown key IDs loses the round. |
| Drop senders until `margin` spare holders remain | Gives up many updates to recover one broken holder. |
| Greedy by holders recovered per sender dropped (chosen) | Not always optimal in theory. |

The chosen rule drops whatever it must to reach the response threshold. Above that it recovers spare holders, up to
`margin`, only at one sender or less each. It never drops below `min_participants` or below T + 1 senders without skips.

Against exhaustive search on 1,000 random rounds (40 holders, 6 spares, up to 6 silent holders, 1 to 10 bad links, a broken
sender and a broken holder in 30% each, margin 0), it found a list of the optimal size whenever one existed. It took
0.12 ms at the median and 0.45 ms at worst; 400 senders with three random missing pads at each of 64 holders took 22 ms.

## Connectivity for the graph scheme

Every holder checks that the listed subgraph is (T + 1)-connected. Trying all separators is hopeless (135 choose 8), and
a flow per vertex pair needs thousands of flows. The check uses a degree bound for dense graphs, and otherwise Even's
test on bit masks, taking next the vertex with the most earlier neighbors, so that most vertices need no flow at all.
With a tenth of the hospitals missing from a ring graph:

| Hospitals | Degree | T | Time |
|---|---|---|---|
| 40 | 14 or 38 | 4 | 0.3 ms |
| 150 | 14 | 8 | 26 ms |
| 150 | 20 | 8 | 0.9 ms |
| 150 | 148 | 8 | 2.0 ms |

The slow case has fewer than T + 1 neighbors on one side, so paths must go around the ring. The test returns the cut, and
the leader keeps the larger side. It agrees with exhaustive search on 400 random graphs, and the rank test shows that it
refuses exactly the lists that leak.
