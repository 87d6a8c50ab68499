# A paced round spends its spare time on a full list

**Problem.** `consortium` met every target but one: its worst job was on time in 75%, 87.5% and 95.8% of its intervals, against 90%.
Most misses were in a job's first interval. The round was saved in time, but listed under 90% of its cohort.

**Method.** Runs of 100 to 490 s on a 32-core machine whose load, from other work, was 55 to 145. That exaggerates every stall, so it finds causes and gives no figure to compare.
A temporary trace in the leader recorded, for each round, why each member was not invited, not awaited or not listed.

## Causes and changes

| Seen in the trace | Cause | Rule now |
|---|---|---|
| Three first rounds listed 17 of 22, 2 s after they opened and 15 s before their interval ended. The other five hospitals sent heartbeats, and got their pads after 2.5 to 4.3 s | A round awaited a hospital for twice its last upload, and a first round knows none. Only a hospital in mid-message got more than a tenth of the interval | While the list is under 95% of the plan, uploads from hospitals that are not silent are awaited for half of what is left of the interval, within the plan's timeout. So are the acknowledgements that would complete the list |
| The same first draws | A hospital's probe opens an HTTP connection, but draws use WebSockets, and the first was opened by the keepalive after 20 s | That empty request is sent at the start |
| During the round of 8 million values, four or seven small rounds were lost and others shrank to 22 of 28 | Key servers answered after 2 to 4 s. A call timed out after 1.5 s plus twice the last peak, and every later call then failed at once, although those rounds had a minute | `Open` carries the time that the leader gives a slow site. A hospital gives a key server as much, counted from the first unanswered request, so a dead server costs that time once |
| A round invited 23 of 28 hospitals, although all were ready | Probably links that had just timed out; the trace has no link states | A plan under 95% of the responsive members, and of the last round's size, waits as long as for a failed site. A lasting failure so delays one round |
| One link was quarantined for 60, 120 and 240 s within three seconds, after a pause of one hospital | Each active round counted the same outage | A failure counts only if its round opened after the last counted one. The same holds for suspensions |
| Small rounds awaited two paused hospitals for 8 s and more, also long after the large round | A hospital may be silent for 1 µs per value of the largest job, at any time | Only during a round of that size and for as long after it |
| A move between aggregators held rounds for up to 10 s, about 15 times in one run | A fast job is exempt from a drain once the leader has timed one of its rounds. No job is after a start or a failover. No miss was traced to this | Until then, a job is exempt if its update is under half of the oldest active round's |

Each change has a test that fails without it. Their gains were not measured separately: two runs at this load differ by more than any one of them.

## Rejected

| Option | Why not |
|---|---|
| Repeat a round that lists too few | It spends the privacy budget and the key twice in one interval |
| 95%, rounded up | Below 20 hospitals that is everyone, so one hung upload delays a round by half of its interval. An existing test showed it. It is now rounded to the nearest |
| 90%, the report's limit | The report counts only the members that no fault has touched. In an interval of 120 s those are 25 of 36, and three missing ones fail it |
| Await silent hospitals for half of the interval too | Each real outage would lengthen the gap by that much |
| Let a short plan await silent and disconnected members too | In the simulated `consortium`, seeds 0 to 2, it gave 155,300, 155,500 and 156,200 weighted updates/h against 156,600, 155,800 and 157,200, and the large job's lists were no longer. With responsive members only, all three are unchanged |
| A key timeout in proportion to the plan's timeout | It needs no new field, but also slows unpaced rounds, which gain by skipping a hung server |
| Never hold a paced round for a move | Paced jobs that are always late would keep an aggregator from ever being drained |

## Runs

One run each, without a violation. The load differs, so the rows do not rank the versions.

| Version | Length, s | Load at the end | On time; worst job | Misses |
|---|---|---|---|---|
| Before | 135 | 75 | 97.1%; 83% | Three small jobs during the large round, with 14 of 22 |
| Before | 122 | 118 | 96.6%; 83% | Three first rounds, with 17 of 22 |
| The first and third change | 101 | 69 | 100%; 100% | None. The round with 23 of 28 was in an incomplete interval |
| The first four, with the rejected wait for silent members | 490 | 145 | 97.9%; 75% | An unplanned change of leader lost the first large round. Seven misses followed the planned one, and led to the last three changes. No small job missed its first interval |
| All (`01f2e05f`) | 490 | 78 | 99.5%; 95.8% | Two first rounds, with 18 of 22. No link was quarantined. 174,200 weighted updates/h; lists of 97%; 491 MB per hospital and 919 MB per coordinator |

## What binds

The two remaining misses are first key calls that failed after about 4.1 s, which is their timeout before any latency is known. Twelve rounds open together, and each concurrent call needs
a new socket, so the likely cause is a burst of TLS handshakes at the key servers. That is an inference. Opening several sockets ahead, or several calls on one socket, was not tried.
The early socket also misses a hospital that starts before its key server, as many did in that run: the request is refused, and the next one follows after 20 s.

The first large round takes 50 s of key and cannot be repeated in its interval. It is missed if the leader changes, or more holders fail than it has spares, in the 10 to 20 s that it lasts.
