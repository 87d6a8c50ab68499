# Standard devices at full speed

## Problem

With the prototype of the quorum scheduler, `field_network` gave 128,412 updates/h through the batch interface and 93,996
with standard devices (100 s each, a shared 32-core machine). Standard devices also seemed to spend a fifth more key per
update, 223,834 bytes against 176,392, and saved their first round after 6.5 s instead of 3.1 s.

## What it was not

**The pads are no larger.** Both runs planned pads of 7.1 KB with 14 skips. The extra key was in the buffers when the run
ended, or was destroyed with a killed hospital's buffers: 20 s of use is a fifth of a 100 s run.

**The report of the poorer direction** was the first guess. A link reported its smaller buffer, plus one pad, so a pad that
one end sent also cost the other end's key. The leader now tracks both pools of such a link, and the planner counts each
direction alone. By itself that gave 96,804, a gain of 3%. It also keeps the graph scheme from planning on the wrong
direction, and the hubs' planner from counting a direction that no round uses.

## The cause

The scheduler's simulation, given a pool per direction, showed the same loss without any device. A round awaited every sender
that the forecast had in three of four rounds, because on a shared pool the other end can leave a slow sender more than
half. With a pool per direction it cannot, so the slowest sender set the period. Nor does such a sender need protection: nobody
can take its key, and it joins whenever it has enough.

Simulated with the rates of `field_network` and 9% downtime; 150 s, mean of four seeds:

| Pools | Senders awaited from a forecast share of | Updates/h | Participants |
|---|---|---|---|
| Shared | 0.75 | 133,986 | 36.4 |
| Shared | 0.999 | 133,770 | 36.4 |
| Per direction | 0.75 | 117,648 | 36.3 |
| Per direction | 0.9 | 126,708 | 36.0 |
| Per direction | **0.99** | **133,332** | 35.6 |
| Per direction | 0.999, and only 94% of those | 134,142 | 35.0 |

The least-included hospital stayed in 71 to 74% of the rounds. A skip penalty of 0.1 or 0.8 instead of 0.4 gained nothing.

**Rejected on paper: passing key to the other direction.** Both ends hold both buffers, so one end could give the other a
range to send with. A hospital would then mask with key that it did not draw, and a device need not check who drew a key. That
needs an authenticated transfer and a new rule in the history check. The table shows that nothing is left for it to gain.

## Failed draws

About one round in forty was lost with all uploads present, because senders could not draw planned pads. A log of every
failed draw showed 26 in 150 s, all within a second of a hospital's return.

| Cause | Fix |
|---|---|
| The lower end still reported the key of a peer that had been killed, or that had drawn a pad just before a partition | A link whose peer has missed a heartbeat reports no stock. A restarted higher end names the link as failed until the peer has known it for 1 s |
| A returning lower end had not heard of its peers' last draws | It subtracts two pads until the peer echoes its connection count |
| A reservation omits a pad's MAC key and the rest of its last key, up to 160 bytes (reasoned, not seen in the log) | Stock is reported net of that |

The next run had none in 180 s.

## Start

The first round needs a whole pad on most links, which takes the slower directions over 3 s. The rest was delay:

- A link's status was read every 3 s, and its first rate came from a window that began before the link did. The second
  window now replaces the first, and one link that shows a rate wakes the others.
- Draws every 0.5 s at first were a wrong guess: 4,700 requests per step saturated 8 cores, and moved fragments of pads. A
  link now draws when its pool completes the first pad, and then at growing intervals.
- Key passes two writes of its IDs, three polls and three relays before it counts. Those waits are shorter while a buffer fills.

In a trace on 8 cores, rates were known 1.5 s after the links started, and all running hospitals had their key at 4.7 s.

## CPU

A request delivers at most 16 KB, so 40 hospitals need about 900 requests a second, and status calls add up to half. The
profiles of both sides are flat. Buffers with a surplus now wait for a whole request and reuse a recent status, and hold 10 s
of use instead of 20 s. Predicting the stock of the other links was not built: it would save a quarter of the requests, the
cheapest ones, and every wrong prediction would be an error in the device's log.

## Measurements

`field_network`, 180 s, one run per row on one 8-core machine, where it takes about six cores. Other parts of the system
changed between the rows too.

| Change | Updates/h | Key per update | CPU-s |
|---|---|---|---|
| Quorum scheduler, both pools tracked | 89,380 | 216,237 | 1,132 |
| Slow senders not awaited | 95,920 | 216,262 | 1,163 |
| Fewer requests, smaller buffers | 97,320 | 195,257 | 1,039 |
| Quicker start, aggregators | 99,680 | 195,532 | 1,021 |
| Key IDs written every 0.6 s instead of 0.1 s; no gain that this run could show | 99,020 | 191,554 | 1,025 |
| The same with the batch interface | 107,100 | 174,906 | 442 |

In the last rows the time per round binds, and key is in surplus.

## Predicting the rate

`padsum plan --downtime` lets single hospitals fail at even intervals, so that 80 simulated rounds give a stable mean. It
counts key only. With each scenario's own link rates as `--links`, against one run of 180 s on 8 cores:

| Scenario | Further options | Predicted | Measured |
|---|---|---|---|
| `half_links` | | 24,659 | 23,280 |
| `uneven_links` | | 127,603 | 123,800 |
| `field_network` | `--downtime 9% --standard-devices` | 125,458 | 105,520, short of CPU; 120,680 with the batch interface; 112,540 on 32 busy cores |
