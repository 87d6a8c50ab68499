# Key pools, voiding and silent key servers

## Pools without bytes

Full pools at the reference load hold 7 GB, and at 400 hospitals 718 GB. Every hospital also asks for its stock twice a
second, which at 400 hospitals is 160,000 link readings per second.

| Option | Verdict |
|---|---|
| A queue of dated blocks per link | Not built. Generation alone is 79,800 appends per tick. It is the model in the property test |
| A stock counter per link | Cannot tell a key's age, so it gives neither expiry nor remaining lifetime |
| Rate epochs for the whole shard, an array per epoch | Vectorizes, but each rate change copies every link, and a reading scans all epochs |
| **A cursor into each link's cumulative output** | Built. Links whose rate has changed keep a list of past segments, and only those leave the vectorized path |

A stock poll of all 79,800 links costs the servers 127 ms of CPU, HTTP included.

One cursor cannot represent a hole. A draw that needs 30 s of lifetime therefore discards the older key in front of it,
which counts as expired up to 30 s early. Hospitals all ask for the same lifetime, so nobody could have used it.

`initial_age_s` fills the pools at the first start, so that a trial need not wait for key. It is 0 by default: 900 s of stock
is five times what a 180 s benchmark generates, so a rate measured with it would say little about the links.
A restart does not apply it again. Otherwise killing a key server would produce key faster than the links do.

## Voiding

Copies for hospitals that dropped out are never fetched: about an eighth of a round's key.

- **A void request per hospital, server and round** adds half again to the requests of a round.
- **The timeout alone** holds about 2 MB per round for 30 s or more, and keeps an abandoned round's key alive.
- **A later draw voids earlier rounds** is free, but silently breaks any future overlap of rounds.
- **Built:** the IDs of ended rounds ride on the sender's next request. The timeout covers senders that crashed.

The sender voids, not the recipient, because the recipient that left copies behind is the one that dropped out. A copy
is also bound to its round and size, so the batch call cannot deliver it for another round in the meantime.

## A silent server

Cancelling a request closes its connection, and the next one costs a handshake of about 6 ms on a server that may be
slow only because it is overloaded. So the caller's timeout does not cancel the request: it runs on, and a late reply is
zeroed. After a timeout the client omits that server until a probe gets a reply, so only the first call waits.

With 40 hospitals, four servers and 20,000 parameters, on a machine at load average 85 (32 cores):

| Fault | Client's timeout | Gap between saved rounds | Rounds lost |
|---|---|---|---|
| Server 0 paused for 8 s | 3.8 s | 4.6 s | 1 |
| Server 1 partitioned for 8 s | 3.1 s | 3.8 s | 1 |
| Server 0 killed for 5 s | none, the connection is reset | 5.8 s | 2 |

Rounds went on during the pause and the partition. The timeouts were above the 1.5 s floor because the faults came soon
after the start, whose assumed latency had not decayed. The kill was expected to be the cheapest and was the worst: a
second round opened 40 ms after the first on stale stock reports, and the leader of that version then left out every
hospital that had refused it, for 5 s.

## Who may act as a key server

A host name check under the federation's authority would accept any server certificate for that host, and coordinators
have such certificates. A coordinator that supplies pads can read updates. The client therefore checks the role in the
common name during the handshake, before it sends a request.
