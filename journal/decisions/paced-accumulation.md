# When a large paced round accumulates its key

This changes the reservations of [key-allocator.md](key-allocator.md).

## Problems

1. In `job_mixes.py --sigma 0.6 consortium` the largest job saved no round in 480 s, and with `--sigma 0.3` one of four.
2. On equal links its round opened 70 s into an interval of 120 s, with three spares. A fourth failure or a change of leader then cost the interval, since the repetition needs another 70 s.
3. The unpaced jobs had no round in those 70 s.

## Causes of the starvation

The first guess was the lending alone: each proposal contains some slow link, so the reservation kept lending the key of all others. A trace showed two more causes.

- **Every paced job took 70% of its interval for free time.** Among the rounds that fit into it, the planner chose the smallest pads, which skip no slow link.
  At sigma 0.3 the large round took 75 to 84 s of the slowest links, and the small jobs drained those same links.
- **Jobs were above their share by chance.** A job's load was that of its last layout, as if all of its rounds used the same slow links. Up to 30 jobs changed their priority every few seconds.

## Steps

The simulated `consortium`, seeds 0 and 1. Each row adds to the one before. Cells have the large job's rounds out of four, and the weighted updates/h in thousands.

| Step | Sigma 0 | Sigma 0.3 | Sigma 0.6 | Longest gap of an unpaced job at sigma 0, s |
|---|---|---|---|---|
| Before | 4, 4; 173, 174 | 1, 1; 141, 149 | 0, 0; 137, 152 | 84 |
| Accumulate ahead of the interval; lend for one period at most; limit a link's load to the period; six spares | 4, 4; 154, 157 | 1, 1; 126, 154 | 1, 1; 102, 116 | 121 |
| Under contention, prefer the shorter period; jobs above their share also accumulate ahead; five spares | 4, 4; 159, 157 | 4, 4; 142, 145 | 3, 3; 131, 133 | 123 |
| Jobs below a tenth of the rate may borrow | 4, 4; 159, 159 | 4, 4; 139, 149 | 3, 3; 121, 133 | 27 |
| Rejected: spares for one holder in eight in every paced round | 4, 4; 152, 153 | 4, 4; 137, 141 | 3, 3; 124, 130 | 27 |

At sigma 0.6 the paced jobs ask for more than the slow links have, so three rounds are the job's share. The unpaced jobs then wait for minutes, as their priority demands.

## Accumulating ahead

Each reservation grows linearly, and is complete a quarter into its interval. If the paced jobs take U of the rate, it grows over 2U / (1 + U) of an interval, so that all together leave half of the spare rate.
It depends only on the time, so a new leader keeps what its predecessor has accumulated. A store that is too small for it stays half free until the round is due.

| Rejected | Why |
|---|---|
| Lending until shortly before the interval ends | The gaps are short and no key is held, but any lost round is a missed interval |
| A lazy schedule of all rounds by deadline | It holds slightly less key, but must enumerate the rounds of a 1 s job beside an hourly one |

**Its cost is a standing stock, not a rate.** A run that ends with an interval leaves three quarters of the next large round in the links: 34 s of 490, or 7% of `consortium`'s figure. The spares take the other 2%.

I had expected the steady growth to shorten the unpaced jobs' gaps. It lengthened them. The first round has no head start and takes all key, while the other reservations grow on paper; the unpaced jobs then repay that debt.
Borrowing fixes this. It delays the end of the first large round from 74% to 80% of its interval.

The default is a twentieth of the rate. With a tenth, the first large round of a real `consortium` opened 80 s into its interval, 13 s later than the key allowed, and that round can never be repeated.
A twentieth ends it at 75% in the simulation, and leaves gaps of 26 and 48 s at weights 2 and 1.

## Other mixes

Forty random mixes on 16 hospitals had one to five paced jobs with 30 to 65% of the mean rate, one or two unpaced jobs, sigma 0 to 0.6, and plain, split, short-lived or shared pools.
Before, 21 mixes missed an interval, 7 of them below sigma 0.6. Now 8 do, all at sigma 0.6, and none more than two. With 128 jobs, all decisions take half as much CPU again, since every paced job now reserves.

## Real clusters

`consortium` on 32 cores that other work kept busy, one run each, without a violation:

| | Load | Weighted updates/h | On time; worst job | The large round opened after, s | Longest unpaced gaps, s |
|---|---|---|---|---|---|
| Before, for 372 s | 45 | 182,400 | 94.6%; 67% | 57, 76, 70 | 59, 59 |
| With these rules and a tenth | 100 to 130 | 162,400 | 99.3%; 87.5% | 80, 32, 33, 26 | 21, 43 |

No large round was lost. The misses of the second run came from overload: 29 paced rounds had their key and opened within a second, and the key servers timed out. Their openings are now spread.

**Tried and dropped.** Under overload, paced rounds opened without members that a large round kept busy or silent. Awaiting those for a quarter of the interval also made every round await a site with a slow line.

**Margins end in two steps.** At first a job lost both margins once its key took 70% of its interval. The round across the trunk of `shared_capacity` then had one spare while sites hang in pairs, so the margin of one failure now lasts until 90%.

## The first large round

With the openings spread, a further run at load 55 had 168,500 weighted updates/h, 99.3% on time and 95.8% for the worst job. But the first large round opened 83 s into its interval and took 11 s.
Thirteen small rounds had gone before it, whose intervals end 6 s earlier and which take a second each. A job's deadline is therefore now the start of its interval's last quarter, and the end only once that has passed.

| Deadline before the interval's end | The simulated first large round ends at | Random mixes with a missed interval, of 40 |
|---|---|---|
| None | 75% | 8 |
| A quarter of the interval | 69 to 71% | 11 |
| A quarter of the key's period | 71 to 75% | 10 |
| An eighth of it | 75 to 78% | 10 |

This is a trade. The further misses are in mixes near overload, on uneven links with a pool per direction. The margin was chosen because that round cannot be repeated, and overload lengthens it most.
