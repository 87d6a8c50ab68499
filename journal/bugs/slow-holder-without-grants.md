# A site with late grants was suspended, and could stop a graph for good

**Found by** an [independent check](../decisions/check-of-grants-and-nonces.md), by a model. No release had this bug.

**How it showed.** Real processes on standard-only key servers, with a proxy that delayed one site's connections to the coordinators. One run each, on a busy machine:

| Federation | Cluster version 1 | Version 2 | Fixed |
|---|---|---|---|
| `graph`, 11 hospitals that are all needed, a round trip of 0.8 s, an interval of 3 s: saved rounds in 50 s | Not run | 0, with 4 abandoned | 9, after 1 abandoned |
| `striped`, 13 hospitals, 1 s, an interval of 5 s: rounds that list the site | 12 of 13 | 3 of 14 | 7 of 13 |

The status said that the site's pads were "missing or corrupt".

**Cause.** A sender awaited a holder only for twice the time of the other holders' answers, so it withheld that pad in every round. The leader counted a withheld pad as key that the link had failed to deliver.

**Fix.** A sender times each holder's answers, also the late ones, and awaits a slow holder for twice its last time. In `striped` that is limited to a quarter of the interval per stage, since a spare replaces the holder.
If a holder is too late for most senders and the sum is still decoded, the leader penalizes nobody. Single withheld pads still count against their link, since a refusal looks the same.

**Rejected.** Another reference for a refusal than for silence would let the leader tell them apart. The only free bytes are the checksum of the key IDs, by which a record of the traffic finds the keys.

**Cost.** The slow site's upload still takes two more round trips than before the grants. In the second run that exceeds the interval, so it misses every other round.

**Tests.** `tests/simulation/test_slow_holders.py`.
