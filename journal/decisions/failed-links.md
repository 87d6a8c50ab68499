# Links that fail at one end, and key servers that stop

## Problem

Only the lower-numbered end of a link reported its stock. When 21 of 40 hospitals lost their route to one key server, the
other ends kept reporting full pools, every plan used those links, and no round was saved. `Decline` named the links only
in its text, so the leader suspended the declining hospitals and quarantined links for 60 s: a cut of 45 s stopped the
rounds for 70 s. A link that reported stock and failed its draws had the same effect. A planned restart of a key server
lost the round in flight.

## Which view counts

| Option | Verdict |
|---|---|
| Both ends report every link's stock | Doubles the stock calls, and gives each of 3,000 hospitals outside the hubs one per report. It does not catch a link that reports stock and fails its draws |
| The leader blocks the links of the problems in `KeyReport` | That existed for health tests. The reports come once a second, bypass the state machine and its simulation, and were turned into a set of tuples four times a second |
| The leader counts failed draws and quarantines links | It cannot test a link except with a round, so it either risks a round per test or recovers late |
| **Each end names its failed links in `StockReport` and `Decline`** | Built. Empty in the usual case. A link that either end names has no stock and no rate in the plan |

`Decline` takes effect before the next report, which then replaces it. A `Decline` with failed links is not counted
against the hospital.

## When a link counts again

The client tests a failed link with a draw of 32 bytes, twice a second. A test with a whole pad was rejected on paper:
after an outage it would spend a round's key, which for a large model is hours of key. A link that passes the small test
and fails the next pad waits 1 s, then 2 s, up to 60 s, and only a delivered pad resets that. The first failure has no
delay, because its usual cause is a stale report.

A copy that is missing at a fetch does not count, since the sender may be at fault; a failed fetch request does.

A hospital that reports no link of a server would learn of a lost route only from a round. It now sends an empty request
after 20 s without one. That also keeps the socket open behind a firewall that drops connections after 60 s; other idle
connections are closed after 45 s instead of 240 s.

## Measurements

The key-server cut of `partial_partitions` alone (21 hospitals, 35 s, from 12 s on), on an 8-core machine, with the
scheduler of 0.2.0. The rate is estimated from the rounds saved between progress lines.

| Seed | Rounds per second during the cut | Lost rounds | Whole run, updates/h | Longest gap |
|---|---|---|---|---|
| 40 | 1.0 | 1 | 100,321 | 5.7 s |
| 43 | 0.9 | 1 | 95,520 | 5.8 s |

The gap is the client's timeout plus the lost round. That timeout starts at 4.5 s, for the handshakes of a starting
federation, and falls towards 1.5 s with a half-life of 30 s.

## Draining

On SIGTERM a key server answers stock calls with zeros and goes on delivering. It exits once every connected hospital that
reported its links has seen the zeros, no connected sender has an unfetched copy, and 1.5 s have passed without a draw, or
after 60 s. It does not wait for hospitals without an open socket, so stopping a whole federation is as quick as before.
Copies for a dropout would have kept it waiting, because voiding travelled only with the next request; a client now sends
that after 3 s.

Rejected: handing the pools and copies to the next process. Key would have to be written to disk or passed between
processes. The stock is still lost at a restart, and rounds use the other servers' links until it has grown again.

Standard-only servers need no drain, because rounds use the hospitals' buffers.

## Devices that refuse what they advertise

ETSI GS QKD 014 has no status code for an empty pool, so a 400 alone does not show that the request was too large. After a
refusal the client reads the status again. Only if the stock covers the request does it fall back: to the default key size,
then to half as many keys per request, for ten minutes. If one key of the default size is refused too, size was not the
cause and the limits are restored. `padsum doctor` passed such a device because it drew no key; it now draws one per link.
