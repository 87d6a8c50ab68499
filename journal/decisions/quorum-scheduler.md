# Rounds that never wait for a failed site

This replaces the rules of [readiness.md](readiness.md) and [spares.md](spares.md), the per-site history of
[round-timeouts.md](round-timeouts.md), and the overlap rules of [overlapping-rounds.md](overlapping-rounds.md).

## Problem

The scheduler of 0.2.0 was tuned on exactly five dropouts per round. Real sites fail by the clock, alone and in groups.

- In `field_network` 91% of the sites are up, and the key allows 118,000 to 147,000 updates/h. It gave 35,000 to 51,000,
  because the leader spent 59% of its time waiting for sites that it expected back.
- After a lost round it raised the spares, and only a saved round lowered them. On a sparse network the larger pads never
  fitted the links, so one outage of 5 s stopped training for good.
- A paced round that missed its raised minimum was not retried until the next interval.
- One upload of 600 s stretched rounds to 335 s, and raised every link's required key lifetime from 216 to 540 s.
- Seven mechanisms judged a hospital's availability, and two decided overlap, with 148 named constants.

## The prototype

`field_network` with the batch key interface, 100 s each, on 8 cores:

| Change | Alone | With the first |
|---|---|---|
| None | 37,000 | |
| Open when key allows and 75% are ready; no prediction | 98,500 | |
| A site is silent after 0.3 s plus its round trip, not 3.2 s | 43,000 | 110,000 |
| Spares by expected yield; no reaction to a burst | 36,500 | 108,800 |
| Always overlap | 37,600 | 108,200 |
| Early close, several rounds collecting, immediate abandonment | 36,100 | 86,900 |
| The first three, training ahead, opening once the last round is confirmed | | 119,000 |

A quorum of the live sites shrank the rounds, so it counts on the roster. Losing the round in flight to a partition is
cheaper than spares for it. Without the 1 s for reconnections, a CPU-starved run lost 11 rounds. Fully buffered aggregation,
with a standing layout, was rejected on paper: it gains at most 25%, and spares for the sites that are usually down cost 22%.
The prototype opened rounds with under half of the roster when training was uneven, still stalled when paced, and its
detector ignored the model size, the roster size and pacing.

## Design

**One table** (`availability.py`) has a row per hospital: its state, when it failed, when it is expected, and its last
two turnarounds and upload times. The leader updates a row on an event, so a decision is a few NumPy operations.

**One rule for waiting** (`readiness.py`).

| Ready hospitals | A round waits for | Until |
|---|---|---|
| Below the quorum | Those that are connected and training | They have taken twice their own last time |
| | Those that failed less than eight cycles ago | Two cycles after the round became possible |
| Above it | Those whose updates repay the delay, at participants² per second | They are ready, or later than that is worth |
| A statistic round | Every connected hospital | `timeout_s`, the interval, or twice the longest turnaround; 600 s at most |

The quorum is a share of the roster between 61% and 80%. An integral controller moves it so that the lists average 70.5%.
A fixed share cannot do that: with five pauses of 3 s per round, a quorum of 30 lists 27.5, and by arithmetic one of 31
lists 30.5 at 71,000 updates/h. The mix gives 28.3 at 79,000.

**One rule for spares** (`failures.py`). For each share count, the planner takes the spares that maximize
P(survival)³ × stripes. P comes from the recent rounds, smoothed so that about one spare is left over. Nothing is a demand:
if the links cannot hold that round, the spares are halved until they can, and a link's capacity is bounded by its rate
times the usable lifetime before it has been seen full. No history of failures can therefore stop the rounds. The second
cause of the paced stall was the same demand, reached through the slack for unlisted senders, which a burst raised for good.
That rate now ignores the two worst of 40 rounds, unless losses follow in a row.

**One rule for overlap** (`overlap.py`): the least of four levels that keeps up with the key.

**Silence** is a heartbeat interval plus twice the median, over the hospitals, of the longest gap per round. That gap
contains the arithmetic, the load of the machines and the batching, so nothing else needs to scale. A site's own history
was rejected on paper: it cannot tell a stall from a pause, and would learn 3 s in `silent_dropouts`. A silent site is
merely not planned. Only a round that is lost without it waits the 1 s, and its successor opens meanwhile.

**Slow uploads.** A site whose upload outlasts the usual window is invited when it would otherwise
contribute less than half as often as its times allow. Later rounds open and collect while it sends, and
close in order. One that fits no plan is named in the status, and no longer raises the timeout or the key lifetime.

## Steps

Single runs of 90 to 240 s on 8 cores. Other code changed between them too, so small differences mean little.

| Step | Scenario | Before | After |
|---|---|---|---|
| The three rules and the detector | `field_network` | 47,100 | 90,600 |
| | `sparse_outages` | stops | 159,800; gap 3.3 s |
| | `site_outages` | 187,500; gap 6.0 s | 195,800; 2.4 s |
| | `paced_outages`, longest gap | 119 s | 66 s |
| Waiting is free while key accumulates | `wan`: rate; participants | 143,500; 30.2 | 138,200; 31.7 |
| | `standard_devices` | 117,200; 31.5 | 132,400; 32.5 |
| The quorum may fall to 61% | `site_outages`, longest gap | 2.3 to 2.6 s | 1.9 to 2.1 s |
| Surplus key is spent over 20 periods, not 60 s | simulated `field_network`, split pools | 121,000 | 128,000 |
| Rounds open during slow uploads | `uneven_sites` | 66,400 | 68,200 |
| A late trainer is discounted, since it joins the next round | `uneven_sites` | 68,200; 33.4 | 98,600; 29.9 |
| A holder that is only late drops no sender from the list | `uneven_sites`, the slowest uploader's share of its due | 0.28 | 1.26 |
| Less weight for one lost round; the next round opens while one is at risk | `field_network` | 104,400 | 109,100 to 112,800 |
| On split pools a round awaits 92% of its senders, not 99%; less slack | `field_network` on 32 cores | 114,500 and 115,500; 33.4 | 117,600 to 121,300; 32.0 |

The default awaits 95%, and gave 115,500 and 116,400 with 32.5 participants on 8 cores. The planner of a uniform network is not affected.

## Other loads

| Load | Result |
|---|---|
| The simulation's recovery property, 160 seeds | One failure: after two changes of leader, each round took 1.3 s instead of 0.8, for a cause that was not found |
| `half_links` with ten dropouts; T = 8 with 30% dead links (simulated) | Every round after the first few is saved; before, none |
| Twelve hospitals at 50 B/s, five of which hang when a round is due | Four rounds of four; before, a stall |
| `field_network` with another seed; with T = 8 | 101,100 with 33.1 participants; 71,300 with 34.0 |
| `uneven_sites` with another seed | 95,900 with 32.0 |
| Twenty hospitals, seven of which hang for 20 s | Longest gap 3.5 s |
| One site with 2 s fsyncs, and one at 256 kbit/s | 191,000. The first is in 27 of 139 rounds. The second cannot download an aggregate per round, joins none, and is named |
| `reference` on 2 cores | 71,600 to 81,700, against 81,100 to 83,700 for 0.2.0. Heartbeats every 0.1 s cost 10% there: with 0.4 s it gives 80,300 to 90,200 |
| `site_outages` on 2 cores | 90,800; nine rounds lost to four outages; gap 6.2 s |

150 rounds on the real X-rays under `field_network`'s conditions, on 8 cores. The privacy noise differs from run to run,
and the optimizer's weights changed between the releases too.

| Seed | 0.2.0: seconds; test AUC | Now |
|---|---|---|
| 1 | 562; 0.941 | 188; 0.935 |
| 2 | 511; 0.934 | 247; 0.932 |
| 3 | 539; 0.927 | 183; 0.935 |
| 4 | 554; 0.938 | 254; 0.925 |

The job ends 2.5 times as soon. The AUC differs by −0.003 ± 0.004, so four pairs neither show a loss nor rule one out.
Rounds have two participants fewer, and their updates are one version staler.

Staleness may be the cause. After 252 rounds of `real_training`, three runs that trained ahead reached 0.889, 0.919 and
0.926, and three that did not 0.923 each.

**Unsolved.** The first round of `field_network` is saved after 5.4 to 5.8 s; every later gap is at most 4.3 s. A direction
of a standard device shows no key until it holds a whole pad, and the first pad has spares for one failure in eight.

## What went wrong

- **A round of 14.** In `slow_uplinks` the first round took 10 s. Its contributors had no measured turnaround, so 26 of them
  were overdue when they began to train. Nobody is late now before its round has ended, and the first cycle is at least
  the first round's uploads.
- **Slow sites in every round.** They first counted towards the quorum. Whenever exactly a quorum was ready, it needed their
  uploads, and every second round took 3 s: 57,000 in `uneven_sites`, against 73,000 before. They now rest outside it.
- **Phase locking.** Waiting 0.75 s for twelve trainers looked worth it in every round, and kept them in step for the next.
  Overlap alone therefore gained 3%. Valuing a wait against the time since the last round, and not the mean cycle, also
  broke the lock, but cost `silent_dropouts` 5%. Discounting failed sites like trainers shrank fast rounds from 32 to 30.
- **Predicting outages.** The median outage of `field_network` is a pause of 6 s, so rounds waited up to 2 s for the eight
  sites of a partition of 10 s. A failed site now counts as at least two deviations of the recent outages away.
- **Seven spares for five dropouts.** A binomial with the weight of one round, and 0.4% of new failures per holder, cost
  the simulated reference 4%. Half of each leaves six.
- **Two rounds lost to one partition** looked like a trend, and raised the spares from 3 to 8. They now count once.
- **Counting a late trainer as half present** gave `field_network` no rate, since its key was the limit, and cost 1.2
  participants. Treating a wait as free only after a wait for key cost `wan` 1.3; that now applies only to trainers, who
  still hold.
- **No room to catch up.** Hospitals trained ahead only if a round plus training exceeded the period. In `reference` the two
  were nearly equal, so a slower machine gave 147,000 to 153,000 with key left over. Commit `37ba0ef` trains ahead from 70% of it,
  and gave 162,000 there. It was reverted: `real_training` then had a test AUC of 0.889, 0.919 and 0.926, against 0.923 three
  times without, and stale updates are too high a price where the key is the limit anyway.
- **A stall.** A resting site that the participant minimum needed rested for good, because no round opened. A simulation
  seed found it. The sites that a safe round needs never rest, and the plan's timeout follows them.
- **A wait that fed itself.** Waiting for sites that never came lengthened the measured cycle, and so the next wait. A wait
  that brings nobody back no longer counts.
- **Readiness on a grid of powers of two** turned 0.2 s of training into 0.4 s, and a pause of 3.3 s into 6.4 s. It cost
  `silent_dropouts` 3 to 5%. The grid now has steps of √2.

## Constants

Counted as module-level names with a numeric value in `scheduling/` and `protocol/leader/`, without `budget.py`, which only
`padsum plan` uses. There were 148, and there are 74. Some of the decrease merges names for one quantity, such as two
margins of three deviations, and small factors such as 2 remain in formulas.
Ablations on eleven simulated networks showed which planner constants did nothing: the weight of a holder's failures, a
second slack factor, the limit on removed senders, the discount of regional rounds and the list of tried ranks each moved
no network by more than 2%. Without the skip penalty two networks lost 4 to 7%, and without the wasted half sender two lost
a round, so those stay.

## Cost of a decision

`benchmarks/scheduler_cost.py`, in ms of one busy core:

| Hospitals, with 64 hubs | Waiting for hospitals | A plan | Its reservation |
|---|---|---|---|
| 40 | 0.4 | 5 | 0.7 |
| 1,000 | 0.7 | 28 | 4 |
| 3,000 | 0.7 | 55 | 9 |

A wait for key costs as much as a plan, so it is retried no more than four times per report interval. At 1,000 hospitals
the simulated planner sustains 5.6 million updates/h with 81% of all key, so key is not the limit there.
