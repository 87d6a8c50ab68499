# Planning rounds around spanning groups

This replaces the planner of [striped-scheduling](striped-scheduling.md).

## Problem

A list needed T + 1 hospitals with a live link to every holder. With a fifth of the links dead hardly any has, so
`dead_links` gave 7,880 updates/h, `regions` 2,180 and `half_links` none. The new rule asks for T + 1 disjoint groups whose
unused skips, their *slack*, span. The planner must leave enough slack, on the right senders, for the groups to survive
the dropouts.

Unless stated, figures are from `scheduling/simulation.py`: 40 hospitals, five dropouts per round, 180 s from empty pools,
123 KB per vector, one run each.

## Finding and checking groups

Dividing senders into groups is bin covering with a rank condition. Two bounds give a group's rank deficit almost always:
`skip_limit` less its slack, and the number of holders that all of its members skip. The search fills the groups by those
bounds, then computes all exact ranks in one batched elimination, and continues if a rank is short. That happens about once
in p groups, so the ranks must be in the round's own field. At p = 89 it found groups in all 245 random cases with enough
slack. A search takes 2 ms for 37 senders and 10 ms for 900; a holder's check takes 0.6 to 1.6 ms.

## The planner

1. **A fluid model ranks the stripe counts** (`forecast.py`). Each end gets half of a link. That understates what sharing
   achieves, but it needs one interpolation, where the old model had four fitted factors.
2. **A trial packing** on the stock expected three rotations later corrects what the model cannot see.
3. **Packing** (`packing.py`) gives each sender its best links, and adds the best further links until the slack, less three
   deviations of what dropouts take, reaches (T + 1) × `skip_limit`. It then searches for the groups.
4. **Fairness is a weight** in the same objective: the inclusion rate to the power −2.5.

Gone are the full senders, the replacement of their holders, the inclusion credit and the shrinking lookahead. It has fewer
mechanisms, but it is not shorter: model, packing and search have about 640 lines, against 527. Spanning that survives
dropouts took more code than expected. A decision takes 2 to 9 ms of CPU at 40 hospitals, 6 at 150, 10 at 400, and 16 at
1,000 with 64 hubs.

## Distance from the linear program

`benchmarks/planner_bound.py`, three seeds each, before the two corrections under "Faster links". The program has divisible
pads, no start-up, no absences, no margin on the slack and no fairness.

| Network | Updates/h, thousands | Of the bound | Rounds lost |
|---|---|---|---|
| uniform | 151 to 152 | 91 to 92% | 0 of 675 |
| sigma 0.6, 3% dead | 115 to 118 | 93 to 94% | 0 of 480 |
| sigma 1.2 | 102 to 115 | 92% | 0 of 438 |
| a fifth dead | 82 to 98 | 94 to 96% | 0 of 368 |
| half dead | 24 to 26 | 79 to 81% | 1 of 103 |
| three regions | 15.8 | 90 to 92% | 0 of 63 |
| two regions | 36 to 37 | 83 to 89% | 3 of 276 |
| rates by site | 117 to 151 | 61 to 70% | 0 of 650 |
| rates by distance | 78 to 101 | 67 to 83% | 3 of 379 |

In the last two rows the program may run the best-connected sites as often as it likes, which the dropouts' absences do not
allow. How much of the gap that explains was not measured.

## What each part gains alone

| Turned off | Case | With | Without |
|---|---|---|---|
| The three deviations of slack | `dead_links`; `reference` | 92,500; 151,900 | 81,900; 142,500 |
| Stock added to the rates | `reference` | 151,900 | 148,800 |
| Rounds of one region | two regions | 35,800 | 27,000 |
| The fairness weight | one site with 15 dead links | 138,100; in 23% of the rounds | 145,100; in none |
| Omitting up to 7% of the awaited senders | 13 networks | within 2%, so it was removed | |

Awaiting senders from a predicted participation of 0.5, 0.75 or 0.95 moved no case by more than 2%.

## What went wrong

- **Enough slack is not enough.** On links that fail by distance, 40 of 583 rounds were lost: few senders with slack reached
  the remote holders. Checking the groups without the most important senders cut that to 3 of 530, but cost up to 14% of the
  updates. Dropping such a holder and packing again gave 4 of 586, and 6% more updates than at first.
- **Slack went to the unreliable.** Hospitals that fail often have the most stock, so they got the slack, and 13 rounds in
  300 s were lost at 150 hospitals. With the failure rates in the choice, 2 were.
- **Fairness wound up.** A hospital with ten links was predicted to fit a round of one stripe, and never did. Its weight
  grew until every round had one stripe (18,000 against 24,400). A prediction now counts as fulfilled, and a hospital with so
  few links is no holder.
- **The first round was planned on half of the links,** because key clients report zeros while they start. A much smaller
  round now waits 3 s after rounds become possible.

## Faster links

Of 72 random networks with some links made 2 to 30 times faster, a uniform one with faster regions lost 31%. The model saw
slack inside each region, but such slack does not span: each group needs about `share_count` pads between two regions. With
that cut in the model, the worst of 72 uniform networks still lost 17%, to plans with 60% skips that were predicted to be 3%
better. Their pads take long to fill. Discounting a plan by 0.4 times the square of its skipped fraction brought the worst
case of both sets to 3%, and cost no scenario anything. The factor was chosen on those same networks.

## Key that expires

With `key.lifetime_s = 31`, links held 10 KB for a round of 17 KB. The old planner expected more key for ever, and said
"waiting for key". Devices do not report a lifetime, so the leader infers a capacity: a link that holds less than a round
needs and has not grown for 10 s is full. The planner then works within that, or reports a shortage that names expiry. The
first timeout of 3 s mistook devices that deliver in steps for full ones; it now doubles whenever it proves wrong.

## Upgrades

`padsum plan` values a link at the pads per round that it would add, weighted by how few holders its ends reach, and then
simulates the five best together. Gains against upgrading the five slowest links: `uneven_links` 1.2% and 0.8%, `dead_links`
1.2% and 1.0%, `half_links` 6.7% and 7.2%, distance 3.3% and −1.6%, one poorly connected site 3.3% and 1.3%. So it matters
only where the network has structure. The program's dual prices were rejected on paper, as too slow beyond 64 hospitals.

## Relays: not built

Key could also be relayed over many two-link paths, less the T largest. The design's linear programs give these bounds, in
updates per hour at 250 KB per vector, with all 40 hospitals in each round:

| Scenario | Spanning groups | Relays | Both |
|---|---|---|---|
| `uneven_links` | 58,400 | 56,100 | 61,800 |
| `skewed_links` | 53,000 | 58,000 | 61,200 |
| `dead_links` | 46,300 | 45,600 | 48,400 |
| `regions` | 8,200 | 7,800 | 8,200 |
| `half_links` | 0 | 0 | 16,100 |

Relays would add 0 to 15%, for a new protocol with its own failures. In the last row they would include the worst-connected
hospital. Without that one hospital, spanning groups alone reach about 12,000 at this vector size.
