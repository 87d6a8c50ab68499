# Waiting for hospitals before a round

## Problem

A hospital that dropped out is back after 0.1 to 3 s, and one that trains is ready after 0.2 s or ten minutes. Opening as
soon as `min_participants` are ready makes small rounds, which spend more key per update. Waiting for everyone lets one
straggler set the pace. A fixed grace period fits only one time scale.

## Design

The scheduler learns each hospital's delay from the end of a round until it is ready (the lower of its last two), and one
pooled delay for recovering from a failure. It picks the wait that maximizes participants^1.2 / cycle time. Waiting is
free up to the period that key imposes anyway. A hospital that is overdue by half of its delay plus 0.25 s is no longer
expected, and remains a holder. Independently, a round waits up to 1.3 s (0.6 s in the figures below; see the last section) to reach 92% of the hospitals about to be ready.

## Result

Simulated with an exponent of 1.5; updates per hour and mean participants:

| Case | No waiting | Value rule only | With the 92% rule |
|---|---|---|---|
| Five dropouts of 1 s | 79,560; 37.2 | 80,380; 37.6 | 80,380; 37.6 |
| Kills and pauses of 3 s | 59,920; 30.6 | 62,820; 32.1 | 62,820; 32.1 |
| Plentiful key, 0.2 s rounds, dropouts of 0.1 s | 595,800; 33.4 | 595,800; 33.4 | 635,940; 37.6 |
| 150 hospitals, 19 dropouts | 274,620; 62.1 | 390,380; 122.0 | 333,900; 132.5 |

The 92% rule costs 14% of the updates at 150 hospitals. It stays, because without it a hospital that fails always misses
the next round as well: the least-included hospital is in 35% of the rounds with it and in 26% without.

The exponent matters only when training is the limit. With training times of 3 s times lognormal(0, 1), exponents of
1.5, 1.2 and 1.05 gave 21,924, 24,975 and 27,333 updates/h with 30.8, 27.5 and 25.7 participants. The other cases moved by
at most 2%. 1.2 keeps some preference for full rounds, which share one round's privacy noise among more hospitals.

## A wrong estimate that confirmed itself

At 150 hospitals the scheduler never waited for dropouts, whatever the weights. It observes nothing during a round, so a
hospital that returned during one was recorded as returning at its end: 1.15 s instead of 0.8 s. That was too long to wait
for, so the next round opened early and the next sample was just as late. Recording the midpoint of the unobserved
interval raised the participants from 121.6 to 135.1.

Two later corrections came from real clusters. One 20 s outage taught the scheduler to wait 8 s for the next paused
hospital, so recoveries longer than 5 s are no longer samples. With half of the sites cut off it opened a round with 15
contributors and five dropouts to come, so overdue hospitals get 5 s while the risk of missing the minimum exceeds 25%.

A first draft on paper also waited forever for a dead half of the federation: the expected remaining delay and the elapsed
cycle grew together, so waiting always looked worthwhile. Hence the cut-off for overdue hospitals.

## The short wait, again

The first full-length run of `hospitals_150` on an idle machine averaged 120.6 participants, lower than the shortened runs
had suggested. Rounds took 0.85 s, and a dropout needs about 1.3 s to return and train, so almost every one of the 19 also missed
the next round: 150 - 19 - 9.5 is 121.5. Neither 0.6 nor 0.8 s covered that, which is why the step between them gained so little.
One run each, the last three side by side for 60 to 70 s:

| Wait | Scenario | Updates/h | Participants |
|---|---|---|---|
| 0.8 s | `hospitals_150` | 455,900 | 120.6 |
| 1.3 s | `hospitals_150` | 356,400 | 126.4 |
| 1.3 s | `crashes` (before: 58,300 to 61,100 and 31.7) | 58,731 | 33.6 |
| 1.3 s | `wan` (before: 69,397 and 34.8) | 67,731 | 34.7 |

We took 1.3 s. It costs updates per hour where key is not the limit, and buys larger sums and a fairer share for unreliable sites.

## Rounds shorter than an absence: a quorum

The narrow field allows a round every 0.75 s, and a dropout needs 1.3 to 1.5 s. The fixed wait of 1.3 s would cap `reference`
near 104,000 updates/h. Never waiting is no better, since every round adds failures. The 92% rule is therefore replaced.

If d hospitals fail per round and each misses j further rounds, rounds have N − j·d contributors and can open every
absence / (j + 1). The scheduler measures d and the distribution of the absences, and takes the quorum with the highest
participants^1.6 / (cycle + 4 ms × N), where the cycle is at least what the key allows. An exponent of 1 counts updates and 2
the sum's signal-to-noise ratio. The model gives the form; both constants were chosen so that the scenarios' participant
targets hold together. Above the quorum the old value rule applies, with time at a tenth of its price after a wait for key.

Real clusters on 8 cores, one run each; other code changed between the runs too:

| Step | Scenario | Updates/h | Participants |
|---|---|---|---|
| Quorum without the key cycle: j = 2, which gained nothing | `reference`, 180 s | 157,500 | 30.2 |
| With the key cycle | `reference`, 180 s | 149,300 | 32.5 |
| Measured return times; hospitals train during an outage | `reference`, 180 s | 162,760 | 33.1 |
| Whole multiples of d only | `wan`, 90 s | 118,760 | 32.6 |
| Measured return times | `wan`, 70 s | 128,726 | 32.1 |
| Final | `silent_dropouts`, 180 s | 79,960 | 27.2 |
| Final | `crashes`, 90 s | 79,480 | 27.2 |

The last two miss 85,000. Their dropouts return about 3.6 s after their round opened, so three rounds of 27 take 3.6 s:
81,000 per hour. Going down to 26 participants would gain about 3%. The rest must come from shorter absences.

- **Cheap waiting after a wait for key** gains 0.6 participants and 1% in the simulated `reference`.
- **Bursts.** Three quick rounds and a long wait gave nearly the same updates with fuller rounds, but gaps of 3.3 s. Rounds
  now keep 60% of their mean distance once a dropout misses more than one.
- **Rounds of 16.** A hospital that had once trained ahead of a round's end was overdue at once the next time, and left the
  quorum. Nobody is overdue now while its round is in flight, and a round that would shrink by 30% waits longer.
- **A site that fails in three rounds of four** was in 77 of 175 rounds of `uneven_links`. Awaiting it only after recent waits
  for key did nothing, since there were none. It is now awaited whenever its absence is under 1.75 key periods: 98 of 155
  rounds, for 111,260 updates/h instead of 118,940.
- **Overlap needs spares in both rounds.** A round with 6 spares that was overlapped later met 10 failures and stalled for
  3 s. A rule that allowed overlap only with three rounds of stock did not prevent that, and was removed.
