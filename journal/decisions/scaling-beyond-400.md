# Beyond 400 hospitals, and sparse networks

A study on paper. Nothing here has run; the estimates scale the measurements of round-roofline.md.

## 1,000 hospitals

With 64 holders, T = 8, about 44 stripes and 875 participants, a symbol has 18 bits (prime 262,139) and a pad 7.7 KB.

| Per round | 400, measured or derived | 1,000 | Growth |
|---|---|---|---|
| Leader's event loop | 2.0 s | 4.9 s | linear |
| Uploads into the leader | 145 MB | 376 MB | linear |
| Aggregates and manifests out of it | 170 MB | 420 MB | linear |
| The same on a 1 Gbit/s link, one after the other | 2.5 s | 6.4 s | linear |
| Leader's memory | 0.75 GB | 1.6 GB | linear |
| One holder's key and signature checks | 2.6 MB, 28 ms | 6.7 MB, 68 ms | linear |
| Key per update (simulated, equal links) | 511 KB | 542 KB | logarithmic |
| Links, and one sweep of stock reports | 79,800; 0.6 MB | 499,500; 4 MB | quadratic |

Key is no limit: the links generate a round's 474 MB in 0.1 s. Updates per hour stay near 650,000 and rounds get longer.
At one round every three minutes that suffices. The limits, in the order in which they would appear:

1. **The links.** Nobody builds 499,500 key links; see below.
2. **Timers.** The leader accepts 400 stock reports per second, so their interval is 2.5 s against a maximum age of 3 s, and
   beyond 1,200 hospitals reports would expire between rounds. The silence timeout becomes 20 s, above the open timeout.
   Both need a heartbeat apart from the report, and reports only on the links to candidate holders.
3. **The upload window.** Uploads must arrive within 8.75 s of the default 25 s timeout, which needs 350 Mbit/s at the
   leader. `rounds.timeout_s` lifts that.
4. **The leader.** Uploads are already masked and their sum is linear, so any untrusted relay can verify manifests, add its
   hospitals' uploads and pass on one partial sum of 0.5 MB. It keeps the uploads until Close, to subtract the unlisted
   ones. Aggregates go out the same way, since hospitals check them against the log entry's digest. Five replicas as relays
   would give nearly five times the rate. The price is two more one-way trips, and a relay that fails before Close takes
   its hospitals out of that round. Not built: no target needs it.

## Networks that lack most links

`striped` needs T + 1 listed hospitals with a link to every holder, and all others may lack only `skip_limit` of them. In a
random network with a fraction p of the links, the largest such holder set is about 2 ln n / ln(1/p): 6 for n = 1,000 and
p = 0.1, which leaves no stripe. So a sparse network must be built for the scheme.

| Design | Links for 1,000 | Key per link and round | Late dropouts | Cost |
|---|---|---|---|---|
| **Hubs:** every site links to the same 24 holders; T = 8, 3 spares | 23,700 | 26 KB; 52 KB between hubs | any site, and 3 hubs | A hub ends 999 links |
| **Regions:** 25 complete groups of 40, each with its own rounds | 19,500 | 17 KB | 6 per group | Each group's sum is revealed, so it needs its own noise: 5 times the deviation in all |
| Regions whose sums are masked again, by a graph between the groups | 19,500 and a few hundred | 17 KB; 338 KB on those | as above, but a lost group loses the round | A new protocol and proof |
| `graph` of degree 17 | 8,500 | 338 KB | none | At 1,000 sites nearly every round is lost |
| Missing links relayed over T + 1 disjoint paths | as built | times (T + 1) and the path length | as `striped` | 27 times the key for paths of three links |
| Trusted relay nodes | as built | times the path length | as `striped` | The relays see the pads, which breaks the threat model |

Hubs are the choice. They need no change to the protocol, since any hospital may send without being a holder, and the
scheduler already picks holders by their links. At 10 KB/s they allow a round every 5.2 s, about the leader's own limit,
and a round every three minutes needs 290 B/s. They also make the stock table linear in the number of sites.
