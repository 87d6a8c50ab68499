# Dividing the links of hubs among key servers

## Problem

1,000 hospitals with 64 hubs need 800 updates a second, and 3,000 need 1,700. Each update is 64 pads of about 3 KB, drawn
once and fetched once. A profile of `benchmarks/key_delivery.py` was flat: the cost follows the requests, not the pads.

Links were divided by their lower hospital ID, which is always a hub. Every sender therefore called every server, and each
server had one draw per update, however many servers there were. Connections were hospitals times servers.

## Decision

With `hub_count`, new federations divide the links by their higher ID. A hospital outside the hubs calls one server, and a
hub calls all of them with large batches. A server that fails then removes some senders, instead of some of the holders of
every round. Stored federations have no `shard_by`, and keep the lower ID. Without hubs the two orders are mirror images.

## Measurements

`python benchmarks/key_delivery.py --hospitals 1000 --hubs 64 --holders 64 --pad-bytes 3000 --key-servers 4 --rounds 4`,
both at once on one 8-core AMD EPYC machine. CPU milliseconds per round of 64,000 pads, as clients, servers. The servers
write their audit logs.

| `--shard-by` | Draw | Fetch | Stock | Servers per update |
|---|---|---|---|---|
| `lower_id` | 2,359, 2,305 | 1,236, 548 | 37, 23 | 2.85 ms |
| `higher_id` | 1,841, 1,148 | 1,061, 558 | 154, 65 | 1.71 ms |

The last column omits stock calls, which follow the clock. So 800 updates a second take 1.4 cores of key servers, and 1,700
take 2.9; four and eight servers stay below 40% of a core each. A hub's key client spends 17 µs per fetched pad.

The floor per update is about 1.0 ms: 0.57 ms for 192 KB from the kernel's generator, and the server's half of sending them
twice through TLS.

## Not built

In `unlimited_key` the key client had 9% of a hospital's samples, and the key servers 6% of all CPU time. Estimated from
those profiles:

| Change | Gain of all CPU time |
|---|---|
| One health test per draw instead of one per server | 1% |
| One TLS write per reply instead of aiohttp's two, by framing WebSocket messages by hand | 0.5% |
| A binary audit log of deliveries | 0.2%; recording is 4 to 7% of a server |

A first run with 8 servers and `lower_id` never finished. The benchmark's one client process needed more than the 45 s idle
timeout for its 8,000 handshakes, so every round began them again. It now keeps its connections open.
