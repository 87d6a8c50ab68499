# Waiting for failed sites while others fail

This changes the rule for waiting of [quorum-scheduler.md](quorum-scheduler.md).

**Problem.** In `site_churn` a third of the sites is always paused. A round waited for 32 of 40, and counted every paused site as about to return, while as many failed.
The wait was two cycles, and the cycle contained the wait. The guard against that applied only if nobody returned.

**Decision.** The scheduler measures the failures per second between rounds; those that rounds cause do not count, since waiting does outlast them.
A round waits for its quorum only if the expected returns, less the failures meanwhile, reach it. The value of any further wait is net of those failures too.
The time spent waiting for failed sites no longer counts towards the next wait, which replaces the guard. That cost `crashes` 5%, and now [holds only for futile waits](losses-against-0.4.0.md).

Single runs of 50 to 60 s, partly side by side, on a 32-core AMD EPYC at a load of 23 to 35:

| `site_churn` | Updates/h | Participants | Longest gap, s |
|---|---|---|---|
| Before | 25,020 | 27.8 | 9.2 |
| Waits do not lengthen the next; a first forecast | 46,620 | 26.8 | 4.0 |
| The forecast uses the expected times of return, and discounts all gains | 102,816 | 26.0 | 2.7 |
| With an early end of the acknowledgements | 99,504 | 26.1 | 2.7 |

The first forecast capped each return at the deadline, so all twelve sites seemed to come back within 2 s.
The early end, once one holder more than needed has every pad, gained nothing here and was reverted; it is commit `fa35fdc3`. It was not tried on other scenarios.
A lower quorum was not tried either, since it shrinks the rounds of every scenario.

Side by side for 70 s, as updates/h and participants:

| Scenario | Before | After |
|---|---|---|
| `reference` | 155,520; 32.5 | 157,629; 32.6 |
| `silent_dropouts` | 77,863; 28.6 | 78,017; 28.6 |
| `crashes` | 78,223; 28.7 | 76,320; 28.5, which is one round fewer |
| `site_outages` | 197,486; 38.0 | 197,589; 38.4 |
| `wan` | 140,554; 31.4 | 141,069; 31.5 |

`paced_outages` was on time in every interval, with a longest gap of 60.2 s; it has no run from before.
The only run of `site_churn` over its whole 120 s **missed the target**: 81,570 updates/h, 25.7 participants, a gap of 5.2 s and six lost rounds.
The machine's load was 134 then. It has not been repeated on an idle machine.

**What binds.** The cycle is 0.85 s. A round meets two or three sites that hang, and needs 0.3 s to notice each. The measured rate of failures is 3.5 per second against
the true 4.5, because a site that is already overdue does not count, so short futile waits remain.

On an idle machine, the whole scenario gave 110,025 updates/h with 26 participants and a longest gap of 2.5 s.

## What binds `wan`

It gives 142,900 updates/h with 31.5 participants on an idle machine, against a target of 150,000 with 31.

Every round removes five hospitals for 1 s, and each is ready 0.25 s later: a round trip each for TCP and TLS, and half of one for its Hello, which already says that it has an update.
A shorter cycle therefore has more hospitals absent. After the first minute, a trace has a cycle of 0.755 s with 30.6 participants, which is 146,000; the target needs 0.744 s with 31.
The rounds could open after 0.55 s, but only 30 are ready then. In the first 20 s the key limits the cycle to 0.9 s, since no link has yet saved any during an absence.

In the scheduling simulation, with the time from a round's opening until its dropouts are back:

| Absence, s | Updates/h | Participants |
|---|---|---|
| 1.7 | 153,000 | 29.3 |
| 1.5 | 157,000 | 30.9 |
| 1.3 | 163,500 | 32.5 |

The simulation has no jitter and no start-up, and is 7% above the real run at equal participants. A rule that waits less would only trade participants for rate, so none was built.
What remains is the handshake: resuming TLS with early data would save one round trip, but early data can be replayed.
