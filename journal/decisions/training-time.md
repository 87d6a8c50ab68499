# Hiding how long a hospital trains

## Problem

`Status.training_s` gave a hospital's size at correlation 0.98, and told 512 images from 513 in 40 of 40 trials. The time of
readiness says the same. A record that hangs a plug-in showed as a delay of 900 s.

## The grid

With privacy, an update counts as finished 0.1 s times a power of sqrt(2) after its start. The hospital's state machine holds
it back, so the thread is free and simulations are not slowed.

- Plain rounding leaks at the grid points: the share of the rounds just above one measures the size finely. So the usual
  point follows the median of 15 durations, times a secret margin from 1.1 to 1.4. In the test, a hospital 1% larger and
  exactly at a grid point then looks slower only about 4 points more often than faster.
- A high-water mark would hide more, but one pause would slow a site for good. It was not built.
- Powers of 2 came first. They made a large site 1.8 times slower on average, and turned a pause of 3.3 s into 6.4 s.
  Now readiness takes less than twice the duration, and an outlier is rounded to a multiple of the usual point.

Updates per hour on one CPU-bound 8-core machine, 40 s per run, alternating:

| | Without the grid | With it |
|---|---|---|
| `reference`, the 0.2.0 scheduler, powers of 2 | 147,420; 147,060 | 141,840; 138,420 |
| `reference`, the quorum scheduler, powers of sqrt(2) | 141,480; 144,450; 144,180 | 143,190; 144,630; 141,390 |
| `unlimited_key`, the same | 486,990 | 430,020 |

The floor of 0.1 s costs where a round takes only 0.25 s. It makes all sites below about 4,000 images look alike, so it stays.

## Hanging records

A hang cannot be told from slow work unless there is a limit, and the limit must pass with and without the record.

- `predict`: a patient has 0.5 s, or 20 times the probe's duration. If none used it up, that time is added before rounding.
  Several hanging patients add up, and can show.
- `train`: the hospital is ready at the first grid point above 1.4 times the duration on random records of the same shape, and
  the limit is 90% of that. At the limit the hospital repeats its last update once and then sends noise, and the call goes on. If it
  succeeds, the next round takes its update. A hang never raises the limit.

A late call did, so a slow record showed; now [halves of the patients decide](../bugs/module-failure-zeroes-sum.md#a-slow-record-showed-in-the-timing).

At first the limit was 1.5 times the duration and at least 0.25 s, and was then rounded with the margin like any duration. A site
was ready after 2.2 times its training time and at least 0.28 s; now after less than twice that time, and at least 0.1 s. Over a
job of 600 rounds the reported durations fell from 332 s to 94 to 99 s. In a demo with 12 hospitals on two cores, one call was late without an
update to repeat.

## Paced rounds

The grid still gave the rough size of a site above 4,000 images. To hide it, small sites must be as slow as large ones.

| Option | Result |
|---|---|
| A higher floor for all | Slows every unpaced federation |
| Large sites train on a sample of fixed size | One patient then displaces another, which doubles the sensitivity |
| The leader announces a floor | A lying leader announces none |
| The site's `keys.round_interval_s` | Bundles of 0.1.0 lack it, and its default would slow them to a round in 4.5 s |
| **A floor of the site's own, which `init` sets to a fortieth of the interval (chosen)** | Free, since paced rounds wait anyway |

At the default of 180 s every site is ready after 4.5 s, which covers about 200,000 images of the built-in head (by extrapolation from
10,000). A larger share would delay the retry of a lost round. Unpaced rounds keep the floor of 0.1 s, and the leak above it.
