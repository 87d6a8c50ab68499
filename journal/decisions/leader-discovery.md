# How hospitals find the leader

**Problem.** A failover has 6 s in all, and a paused or partitioned leader closes no connection. Hospitals can only dial
out. A TLS handshake costs milliseconds of CPU on each side, and 400 hospitals would all start one at the same moment.

| Option | Failover adds | Cost |
|---|---|---|
| One connection; followers redirect | a silence timeout at each hospital (2 to 3 s, or false alarms under load), then up to four handshakes | a burst of handshakes at the new leader |
| One connection; followers forward to the leader | nothing if the follower lives | every upload crosses the network twice |
| A connection to every coordinator; the leader announces its term | one message each way | 3 or 5 idle connections per hospital, and a beacon every 2 s on each |

We reasoned these through and built only the third. A hospital follows the highest term, and a lower one only after 3 s
of silence, so that a term that went backwards in a forced recovery cannot strand it. The idle connections turned out
to have a second use: a replica that is not leading can ask hospitals for their latest signed entry, which is what lets
two of three coordinators recover without the third.

**Two copies of one hospital.** If the newer session always won, two running copies would displace each other on every
reconnect and neither would finish a round. The first copy keeps the session while it is heard from; the second is
refused and `padsum status` names it. A killed process resets its connection, so a restart is admitted at once. After a
power loss it waits for eight missed reports, about 3 s.

**Frames, not HTTP.** Round traffic is length-prefixed MessagePack on TLS. The leader pushes most messages, and one
encoded frame can go to 400 connections. Only the key servers, whose interface is a standard, speak HTTP.
