# Choosing holders and skips for striped rounds

The planner described here was replaced: see [spanning-planner](spanning-planner.md).

## Problem

With uneven links, a round that uses every link runs at the speed of the slowest. Skips relieve slow links, but each
unit of `skip_limit` removes a stripe and so enlarges every pad. At least T + 1 listed hospitals must skip nothing, and
with 20 dead links only about 14 of 40 hospitals have no dead link. The scheduler must choose all of this in
milliseconds, from stock reports that are up to half a second old.

## Options

| Option | Verdict |
|---|---|
| Open whatever the stock pays for now, with the most updates per elapsed second. | Rejected on paper: from empty pools it always sees a small round first, and that round empties the links which the large round needs. |
| A price per link that falls with its stock (backpressure). | Rejected on paper: it needs a stock of several rounds to converge, and a key-bound system has less than one. |
| Solve the linear program below for each round. | Too slow (1,641 variables at 40 hospitals, 160,000 at 400), and its answer is fractional. Kept as the yardstick. |
| Rates choose the round; stock chooses the moment and the assignment. | Built. |

## The design

1. **One control variable.** Dropping a holder and letting everyone skip one more holder cost the same stripe. So the
   planner fixes only the stripe count, which fixes the pad size. Packing then trades holders for skips freely.
2. **A fluid model picks it** (`forecast.py`). A sender with sorted link capacities c_1 <= c_2 <= ... that skips E links
   per round sustains min over t > E of (c_1 + ... + c_t) / (t - E). One sort serves all candidates. The model also
   tries holder sets without the sites whose links are mostly slow. The objective is participants^1.5 per second.
3. **A trial packing checks it** on the stock expected three rotations later, because the fluid model does not see the
   pattern of dead links. The lookahead shrinks to zero while the round fails to open, which guarantees progress.
4. **Packing on measured stock** (`packing.py`). A link holds 0, 1, or at least 2 pads. Senders that skip nothing are
   chosen first, and holders that they cannot pay for are replaced. A link with no pad is skipped by both ends. A link
   with one pad is skipped by one end: a graph orientation with degree limits, solved exactly by augmenting paths.
   All remaining skips go to the poorest links.
5. **Fairness.** A hospital that key has left out twice becomes required. If it needs fewer stripes, a credit of 10% of
   each round's key pays for that round. If it can pay for no round, it stops being a holder and saves its key.

Opening late costs nothing while key is the limit, because the stock carries over. The planner therefore runs only eight
times per rotation, and never extrapolates stock to open a round.

## Distance from the optimum

The yardstick is a linear program over long-run skip fractions: 40 holders, 6 spares, 8 senders that skip nothing, the
best fixed `skip_limit`, 37.5 participants. The scheduler ran in `simulation.py` for 180 s from empty pools, with five
dropouts per round. Updates per hour:

| Links | No skips | Scheduler | Linear program (best `skip_limit`) | Ratio |
|---|---|---|---|---|
| uniform | 80,380 | 80,380 | 82,507 (0) | 97% |
| sigma 0.3 | 37,960 | 68,340 | 68,743 (6) | 99% |
| sigma 0.6 | 18,820 | 55,540 | 59,066 (10) | 94% |
| sigma 1.2 | | 32,100 | 30,833 (8) | 104%, by dropping holders |
| 10 dead | | 77,340 | 79,335 (2) | 97% |
| 40 dead | | 62,360 | 0; 74,128 if every sender could skip | 84% of the latter |
| sigma 0.6, 22 dead | 0 | 47,260 | 31,643 (4); 66,157 if every sender could skip | 71% of the latter |

With dead links the program is no bound, since it keeps all 40 holders. The scheduler keeps about 33 and beats it by
half. What remains is the price of the senders that must skip nothing.

## What each part gains alone

Each row turns off one part.

| Turned off | Case | With | Without |
|---|---|---|---|
| Holder sets without slow sites | three sites at 0.1, 0.3 and 0.6 of the rate | 70,820; slowest site in 19% of rounds | 62,600; 8% |
| Fairness | one site with 15 dead links | 74,240; that site in 10% of rounds | 76,220; never |
| Lookahead | uniform | 80,380 with 37.6 participants | 81,440 with 34.5 |
| Lookahead | one site with 15 dead links | that site in 10% of rounds | 1% |
| Skips | 150 hospitals, sigma 0.6 | 333,900 | 92,660 |

Without the lookahead the count of updates is as high, which was a surprise. It buys full rounds and fairness, not
throughput.

## What did not matter, and what went wrong

- Ranking links by the stock 0, 1 or 4 periods ahead: within 2%. Weighting the median sender by 0.6 or 0.85: within 3%.
- Three candidate skip limits (0, 6, 13) instead of about twenty: within 5%. The optimum is flat. The finer list stays
  for networks where only a few stripes are possible (two regions joined by slow links: 7,800 to 9,140).
- Accepting a 2% risk, not 0.4%, that too few unskipping senders are listed gained 3% with dead links and lost about one
  round in 70. Not taken: a lost round also costs every hospital a training run and privacy budget.
- With plentiful key the planner chose 6 skips for no reason: rounding noise of 1e-15 in a cumulative sum broke the tie
  between equally fast candidates. That took 442 KB of key per update instead of 338, and the CPU to match.
- The lookahead was first three round periods. With 64 holders of 400, a link needs six periods to fill one pad, so the
  planner settled for 342 participants instead of 378. It is now counted in rotations.

## A drift that short runs hid

The tables above come from runs of 180 s on one seed. Over 300 s and three new seeds, the stripe count kept falling on
uneven links. Stock counts as supply, rich links accumulate it, the network then looks more uneven, and the planner skips
more. The fluid model also credited a sender that never has to skip nothing with too much. Updates per hour (mean stripes):

| Links | Before | Stock spread over 600 s, not 60 | That credit at 0.5, not 0.8 | Chosen: 180 s and 0.5 |
|---|---|---|---|---|
| sigma 0.3 | 68,956 (23) | 68,644 | 68,956 | 68,648 (24) |
| sigma 0.6 | 57,472 (16) | 59,320 | 59,460 | 59,764 (19) |
| sigma 0.6, 22 dead | 48,756 (12) | 52,000 | 51,924 | 52,012 (17) |
| sigma 1.2 | 30,640 (7) | 36,056 | 34,228 | 36,980 (11) |
| 40 dead | 58,752 (21) | 61,684 | 58,472 | 60,100 (21) |
| sigma 0.3, 80 dead | 34,196 (13) | 30,828 | 36,276 | 31,508 (13) |

The last row paid 8% for the others. A lookahead of 1.5 rotations won that back, but leaves no room for stock reports
that lag by half a second. So the lookahead stays, and a target that needs more than half of it loses 40% of its value.
That alone raised the last row from 31,268 to 34,696, and moved the others by under 1%.

Two more senders now skip nothing whenever they need no skip anyway. That cuts the computed risk of a list with too few
of them from 0.05% of rounds to under 0.0001% on uniform links, and from 0.14% to 0.001% at 70 hospitals, for at most 1%
of the updates. One real run on uneven links still lost a round that way (3 of 35 uploads skipped nothing), probably
because the measured failure rate had drifted low. That count now assumes a rate of at least 7%.

## Fewer holders when key is plentiful

The guess was that fewer holders would save CPU once key is no limit: fewer pads, signatures and requests. Measured on a
real cluster of 150 hospitals with full pools, 45 s each, one run each on a busy machine:

| Holders | Key per update | CPU per update: hospitals | key servers | coordinators | Updates/h |
|---|---|---|---|---|---|
| 64 | 476 KB | 60 ms | 11 ms | 10 ms | 287,200 |
| 40 | 783 KB | 54 ms | 13 ms | 10 ms | 264,640 |

The spares and T take a larger share of fewer holders, so the bytes grow as fast as the fixed costs fall. The limit stays
at 64 whatever the key supply.

## Regions

Two regions of 20 hospitals, joined by links at a tenth of the rate, gave 9,080 updates/h: the senders that skip nothing
need the slow links. Offering the richest region as a holder set changed nothing, because one region alone is no better.
It wins only when its value is multiplied by the number of regions, which use separate links and take turns: 19,220
updates/h. That result was fragile, and fell back to 8,900 with the drift correction. The planner demanded 21 contributors
to keep the risk of missing `min_participants` below 0.4%, which no region has. At a risk of 3% it reaches 28,960, with 19
participants instead of 35. With sigma 0.3 inside the regions the gain is only 19% (8,253 to 9,783), since 20 holders
leave no stripe to spend on skips.

## Too many senders that skip nothing

A link table with 12 hospitals and 13 very slow links gave one round per 275 s. The planner wanted five senders that skip
nothing, no fast layout had five, and so it waited for the slow links. The first guess, too short a lookahead, changed
nothing there and halved the result for three regions. The cause was that such a round survives only one dropout
(`min_participants` is 11), so three senders are all that can help. With that cap: 68 rounds in 900 s instead of 4.

A round may also plan fewer of them, at an 8% risk, when that doubles its value. With 150 of 780 links dead this took
4,820 updates/h to 8,780, and the least-included hospital from no round to 13%. No other case moved by more than 2%.

The same table made `padsum plan` divide by zero. It took the period as a difference of two maxima over links, which
came from different links. It now takes the maximum of each link's own period.

## A margin that stopped every round

The planner aims for enough contributors that the usual dropouts still leave `min_participants`, capped by the hospitals that
are ready. We assumed that a ready hospital has key. The independent check ran 14 hospitals, one of them with all links dead,
and restarted the leader: no round opened, although 13 had key and 11 are enough. A new leader expects one upload in eight to
fail, so it asked for all 14, and that estimate falls only when rounds run. With 40 hospitals the same happened when 14 to 18
had key. The seeded simulation missed it because it checks progress only after every fault has ended.

Counting only the hospitals with live links would need a second definition of "can pay" beside the packing. Instead, if no
round with the margin can be packed within the lookahead, the planner searches again with `min_participants` itself. Such a
round is lost more often, but the alternative is none.

## Known weak cases

- With 150 of 780 links dead, throughput is a ninth of that on uniform links.
- With 64 holders of 150, the simulation loses up to 1.5% of the rounds, when a run of few failures lowers the spares to 9.
- The fluid model ignores that the senders which skip nothing need the slow links. Across three regions with links at a
  twentieth of the rate, it aims for whole-federation rounds too often: 9,400 updates/h, with one gap of 85 s.
