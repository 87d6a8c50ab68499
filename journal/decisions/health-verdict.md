# One health verdict, and a page that shows it

All figures are from a shared 32-core AMD EPYC machine.

## Problem

At the default interval of 180 s, the first release's page said "the next round is due in 94 s" with 12 of 20 hospitals or
all key servers dead. Its banner showed the scheduler's reason for waiting, and between paced rounds that is only the
clock. The page, `padsum status` and the alerts each had their own rules, so a dead key server alerted as a key shortage,
and the page averaged an AUC that `status` called undefined.

## Decision

`coordinator/monitoring/verdict.py` is one function from the leader's state to a level and an ordered list of problems.
Everything else only displays it.

| Option | Result |
|---|---|
| Rules in each consumer | The first release. They disagreed. |
| Make the scheduler plan before it checks the clock | Not built: it gives one reason at a time, and none while a round is open. |
| A background monitor | Not built: it would cost CPU time while nobody looks. |
| Derive it on request from sessions, stock reports and key source reports | Chosen. The scheduler's preview of the next round supplies the expected shortage. |

`stalled` covers causes without a rule. A key source that accounts for most links replaces the shortage and the dead
links that follow from it.

Seconds until the open page changed, in Chromium, with 20 hospitals and an interval of 180 s (one run):

| Fault | Banner | Seconds |
|---|---|---|
| 12 hospitals frozen | Critical, 12 silent | 7.3, of which 6.25 are the leader's silence timeout |
| 12 hospitals killed | Critical, 12 disconnected | 1.6 |
| Both key servers killed | Critical, with their names | 2.6 |
| The page's coordinator frozen | Out of date | 3.3 (first release: 12) |
| The same, killed | Out of date | 0.4 |
| Both other coordinators killed | Critical | 1.1 |

A resumed, deposed leader showed "does not lead" for one poll, and then its successor's figures.

## Wrong guesses

- **A dead link has no stock.** In `half_links` the verdict was "healthy" with 390 dead links, because each keeps a
  remainder that is too small for a pad. The rate alone does not decide either, since a full standard-only device shows
  none. A link is now dead if it has no rate and less than a pad. So a cut link with a full pool is listed only once that
  has drained or expired.
- **A key shortage is critical.** The scheduler also uses that name for a supply that is only slow. Now only an
  infinite period is critical. With 300 bytes/s and a lifetime of 31 s, the verdict was `key_shortage` (degraded) in 22
  samples 2 s apart and `key_expiry` (critical) in 15: expiry shows only once the pools have stopped growing.
- Known false alarm: with standard-only devices, the first seconds of a job are critical, until the hospitals' buffers
  hold key. It ended within 12 s; the alert waits for 2 minutes.

## Cost

`benchmarks/status_cost.py`, milliseconds of CPU time on the leader's event loop, lowest and highest of five:

| Hospitals, hubs | Planning a round, for comparison | Status | With a new link analysis | Link grid | Snapshot |
|---|---|---|---|---|---|
| 40, 40 | 3.0-5.2 | 0.2-0.3 | 1.2-8.3 | 0.2-0.3 | 36 KB |
| 1,000, 64 | 19-29 | 3.8-5.7 | 14-28 | 1.1-1.5 | 189 KB |
| 1,000, 1,000 | 76-117 | 7.2-8.1 | 126-222 | 13-15 | 227 KB |

- The link analysis is cached for a time proportional to its size (10 s in the last row), so it takes about 2% of the loop.
- The page gets a grid of at most 64 by 64 cells. Two floats per link would be 4 MB in the last row.
- Remaining budgets are interpolated in a table, instead of a bisection of 60 steps per hospital.
- The status types no longer import the replica and the leader, which were 0.46 of the 0.81 s that importing the operator's
  client took on the loaded machine. `padsum status` took 0.7 s in all.
- With a scripted snapshot of 1,000 hospitals, Chromium showed the whole page in 0.20 to 0.44 s and redrew it in 45 ms.
- Without a viewer, no dashboard task wakes. An idle leader of 12 hospitals used 5.7, 5.2 and 5.0% of a core without a
  viewer, and 5.5, 5.1 and 5.1% with one, alternately.

## A whole job's history

Reading the log per request takes seconds at 100,000 rounds. The job index already reads every entry once, so it now
also keeps at most 128 buckets for the latest job, and merges pairs when they are full. Each coordinator serves them from
its own log. With `benchmarks/long_log.py --jobs 1`, the history takes 13 ms, and building the index from nothing 8.3 s
(83 microseconds per round). That runs in the background, and delayed the event loop by at most 69 ms.
With 1,000 hospitals the history takes 41 ms, and yields to the event loop after each bucket.

Epsilon is not in the log. Sampling the live value would lose it at a restart, and checkpoints are 100 rounds apart. The
index therefore replays `JobProgress.record_round`, which needs only the entries, except for centering rounds, whose
aggregates it applies. A cluster test compares the result with the stored models. Rounds of format 1 have no such history.
