# Choosing holders by price

## Problem

Every connected hub held pads in every round. That is right for one job of all hospitals on independent links, and wrong
otherwise. A link between two members of a cohort carries two pads, and one to an outsider carries one. A holder behind a
trunk takes a pad from every sender through that trunk. `benchmarks/key_bound.py` gives, in weighted updates per hour with
three spares:

| Scenario | All hold | Best mix of holder sets | Paced jobs' need of the busiest pool, all hold and best |
|---|---|---|---|
| `cohorts` | 128,900 | 177,100 | |
| `shared_capacity` | 2,630 | 18,830 | 94%, 65% |
| `chained_trunks` | 6,430 | 26,170 | 39%, 39% |
| `shared_hubs` | 24,280 | 26,500 | 17%, 17% |

The program needs no column generation. For one holder count, any frequencies of the hubs between 0 and 1 that add up to
that count are a mix of holder sets, so its size is jobs × counts × hubs. It has no skips and a fixed spare count, so the
planner can exceed it with fewer spares.

## Options

The program takes seconds and needs every job's rate, so it was not tried in the leader. Online prices need neither. A fluid
prototype compared them on eight cohorts of 24 with three spares, for 180 s (mean of three draws; the optimum is about 170,000):

| Price of a link | Updates/h |
|---|---|
| None: all hold | 127,200 |
| Exponential in its missing stock, scale 1, 2, 4 or 8 s | 169,300, 169,300, 168,800, 168,000 |
| Recent usage to the power 16, 32 or 64, window of 400 rounds | 167,000, 168,600, 168,500 |
| Power 32, dropping all, half or a quarter of the too expensive holders per step | 166,700, 168,600, 168,600 |

Usage was chosen although stock is 0.4% better. With standard devices the leader sees only buffers, and a link that is not
refilled would look expensive for ever. Usage also needs no time scale: it decays per round, so the first round simply
minimizes its own busiest pool. A new leader starts without it.

Rules beyond the prototype, whose gains were not measured one by one:

- The other jobs' next rounds count as usage of a group. Otherwise unpaced jobs would take a trunk's key before a rare round
  has ever used it.
- Skips follow the links' own rates, and a link that a sender would skip costs no more than the next one.
- A group divides its rate equally among a round's pads for the fluid model, which then treats a slow trunk like slow
  links. The packing is checked against the group's true stock.
- If every hub is in the cohort and no group exists, prices are not computed.

## Results

Scheduling simulation, eight cohorts of 24, sites down 2% of the time, 120 s, one run each:

| Links | Skips only | With prices |
|---|---|---|
| Uniform | 151,800 | 183,100 |
| Uniform, one job | 135,300 | 171,800 |
| Sigma 0.3 | 156,500 | 163,500 |
| Sigma 0.6, 3% dead | 137,200 | 136,500 |
| A fifth dead | 94,200 | 94,100 |
| Rates by site | 166,100 | 161,200 |
| Two regions | 21,200 | 21,200 |

Where links are very uneven, many skips already balance them, and prices gain nothing or lose up to 3%.

Real clusters on one machine with 32 cores, beside other work. No run had a violation.

| Scenario | Weighted updates/h | Of the bound | Paced rounds on time | `padsum plan` |
|---|---|---|---|---|
| `cohorts` | 187,900; 181,900; 187,500 | 103 to 106% | | 193,500 |
| `consortium` | 191,500 | | all | 187,700 |
| `shared_capacity` | 18,850; 19,030; 18,840 | 100 to 101% | 8 of 8 in each | 19,600 |
| The same with `key.standard_only` | 16,660; 16,910; 17,490 | | 7, 6 and 6 of 8 | |
| `chained_trunks` | 25,700 | 98% | 5 of 5 | 25,700 |
| `shared_hubs` | 29,500 | 111% | 10 of 10 | 30,200 |

Further runs of a scenario have other seeds. With these faults, the simulated planner takes 1.1 to 1.4 spares, not three.

With `key.standard_only`, the first one or two intervals were missed; [buffers-behind-a-trunk.md](buffers-behind-a-trunk.md) has the causes.
Counting the waiting round threefold in the trunk's price, to keep the regional jobs off it, gave 6 and 7 of 8 at 3 to 4% fewer updates, and was dropped.

A proposal with prices takes 4.5 ms at 40 hospitals under the profiler, half of it for the holders. In `national`, all
decisions of 100 jobs take 7% of a core under the profiler; each job's network has only its cohort and the hubs.

## 128 holders

Key per update at 1,000 hospitals with 125 dropouts per round, in the scheduling simulation, 70 rounds of 1.1 s:

| Hubs | Most holders | Uploads take 0.8 s, which limits the rounds | The planner takes key for the limit |
|---|---|---|---|
| 64 | 64 | 299 KB | 321 KB |
| 128 | 64 | 253 KB | 268 KB |
| 128 | 128 | 235 KB | 255 KB |

Most of the gain comes from the hubs alone, since 64 reliable ones are then always available. In the last column, 19 skips
buy rate with key. The limit rises only with the number of hospitals that are no hubs: a full mesh has key to spare, and
the narrow field of a small cohort has too few points. The CPU cost of 128 holders was not measured on real processes.

## `padsum plan` and the check at a job's start

`plan` simulates the real allocator, since the program knows no dead links. An hourly job beside an unpaced one would need
thousands of rounds, so each job's rounds are rescaled to a few per cycle at the same bytes per second. A job's start cannot
wait for that. It uses one proposal on the highest rates that each link has reported, so that an outage refuses no job.

## What went wrong

- **Skips on uniform links looked like waste.** Hiding the links' surplus from priced rounds removed them, and lowered the
  uniform case from 183,100 to 174,300. Skips and holder sets complement each other.
- **With a pool per direction, a paced round left out a sender behind the trunk.** Such rounds awaited only senders that
  keep up fully, because nobody else can use their key. In a group others can, so groups use the usual rule.
- **The check at a job's start stopped the leader** in the first real run with groups: its network lacked their usage. No
  test had run it with groups.
- **`plan` said that a faster trunk would lose 23%.** It shared the pools by weight among mean rounds that had been chosen
  for other shares. It now keeps the simulated shares.
- **A waiting round chased its trunk.** With `key.standard_only`, the first round of all sites grew from 1.9 to 3.7 MB of the
  trunk while it waited, because the regional jobs' usage made the unused trunk look cheap. A round whose fastest holders
  nearly keep its interval now takes those.
- **An unpaced job gave a trunk's key to the same hospitals.** Senders that no round awaits have no weight, so the lowest IDs were always removed first:
  seven of nine hospitals were in none of 164 rounds. The one that contributed last is now removed first, and each is in 24 to 27, at the same rate.

## `plan` and `doctor` against the measured rate

`doctor` knows no jobs, and gave the rate of rounds with all hospitals. An unpaced job includes those behind a trunk only now and then, and is five times as fast.
`plan` scaled such a job by the same slow round, so its simulated rounds were limited by their duration. Both now simulate the unpaced job at its own period.
Weighted updates/h, one run of 240 to 310 s each:

| | `shared_capacity` | `chained_trunks` | `shared_hubs` |
|---|---|---|---|
| Measured with the scenario's jobs | 17,800 | 23,900 | 29,300 |
| `plan --scenario` | 19,300 | 24,700 | 30,200 |
| Measured with one unpaced job on all hospitals | 19,900 | 20,700 | 31,200 |
| `plan` for that job: before; now | 12,800; 21,500 | 11,100; 21,500 | 32,000 |
| `doctor`: before; now | 3,800; 21,500 | 4,500; 21,500 | 29,500 |

In 42 samples of the three scenarios, the status was healthy except for the 13 that met an injected fault, which it named.
