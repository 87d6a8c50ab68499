# A device that drops the unfetched keys of other links supplied hardly any key

**Found by** the project's own expected failure, after [the fix for one link](device-drops-unfetched-keys.md).

**Cause.** A site's links called `enc_keys` at the same time, and so did its peers for it.

**Fix.** If most of a device's links lose their newest key within 30 s, the site takes turns: one unfetched call of its own, and one of a peer, which asks first. No site holds a peer's turn while it awaits its own,
so there is no deadlock. The messages need cluster version 2.

| Simulated, 11 hospitals, a round every 8 s | First round | Calls that dropped key, from 20 s on |
|---|---|---|
| Devices that hold all keys | 7 s | 0 |
| Dropping devices, before | 34 s | 234 of 387, until 60 s |
| With turns, all sites starting at the same peer | 20 s, then one per 11 s | 2 of 369, until 60 s |
| **With turns, each site starting at its successor** | 18 s, then one per 8 to 9 s | 0 of 661, until 80 s |
| The same, if a call drops the keys of both directions at both ends | 29 s, then one per 7 to 13 s | 54 of 308, until 80 s |

**Cost.** A call takes about 0.8 s of the whole device. The detection costs the first interval, and each new trial of overlapping calls about 10 s of key. A correct device that loses all unfetched keys,
or refuses `dec_keys` on most links, takes turns for 2 minutes. The calls of `drain_pools` take no turns.

**Open.** The detection and each trial still delay a round, since a copy may be 5 s late and so no loss is known sooner.

**Tests.** `test_devices_that_drop_the_unfetched_keys_of_other_links_lose_no_round`, an expected failure, and the test before it, which starts after the detection.
