# A site's own outage is not its route's fault

**Problem.** Since `31e857b`, three interrupted transfers in a row made a hospital avoid that route. In `wan`, the outages of the sites' own lines counted too.
So up to half of the hospitals avoided the leader, their relayed rounds took longer, and the rate fell from 143,400 to 126,800 updates per hour.

| Option | Verdict |
|---|---|
| Clear the count if no route connects for a while | Misses an outage that is shorter than the wait, which must exceed a handshake |
| **Avoid the route only once another connection, which was open at the break, answers a probe** | Needs no duration. A suspected route makes the site dial its standby routes at once, so that such a connection exists |

One run of `wan`, cut to 90 s, on a loaded machine: 142,320 updates per hour, 31.2 participants and 170 KB of key per update.
