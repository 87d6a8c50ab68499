# How long a round waits

Later changes: [slow-lines.md](slow-lines.md) and [overlapping-rounds.md](overlapping-rounds.md).

**Problem.** A reset connection is noticed at once, but a paused hospital is not. A fixed timeout is either seconds lost in
every round on a fast network, or a site left out for good on a slow one. The same code must run at 0.1 s per round on 32
cores and at several seconds on 2.

| Option | Why not |
|---|---|
| Fixed timeout | as above |
| Close as soon as the minimum has uploaded | wastes the key of everyone else, and always loses the same slow sites |
| A percentile of past rounds | wrong after each change of load, and a new leader has no past |
| Relative to this round, plus each site's own history | chosen |

Once 60% of the awaited hospitals have answered, the rest get as long again plus 0.3 s. A site that usually takes longer gets
1.5 times its usual latency if that is at most 1 s; beyond that it gets its time in one round of six, so it neither sets the
pace nor stays out. Late messages still count as measurements, which is what tells a slow site from a silent one. Confirm
and Unmask need only thresholds and never wait for stragglers.

**Counting failed holders.** The leader saves as soon as it has enough responses, so at that moment it cannot tell a spare
from a paused holder. In `crashes`, counting only resets would see three of the five failures and plan too few spares. The
result therefore goes to the scheduler only when every holder has answered or reported the round's end, or after 0.3 s.
Without silent holders this costs nothing, because the next round needs those reports anyway.

**A lost round.** When the connected holders are too few, the leader waits 1 s for reconnections before it abandons. Paced
rounds wait a tenth of their interval, up to a quarter of the round timeout, since their time is free and their key is not.

**Silent hospitals.** A phase also ends once it awaits only hospitals from which no byte has arrived for 3.2 s, and a holder
whose upload is overdue is not awaited again unless the list needs it ([round-roofline.md](round-roofline.md#silence)).

**What went wrong.** One holder that paused before its upload stalled every round for 12.5 s. The others had acknowledged
the first batch of manifests before the acknowledgement timer started, so the timer waited for 60% of one silent hospital.
Early answers now count towards the quorum, and rounds with two pauses close in 0.7 s. And when a key server was killed,
the next round opened on the stock from before, failed too, and 37 healthy hospitals were suspended for 5 s. After a lost
round the leader now waits for fresh stock reports, and blames nobody when more than half of the members fail together.

## A closed round that cannot finish

Three of 111 runs had a gap of 12 to 21 s, each after "no response" from connected holders. Later rounds are saved only after
such a round has ended. The leader waited four times the open phase, or 12.5 s for an inherited round, and an open phase that has
sat out a key server's timeout is already 3 s long.

Reading the holder's code gave one way to stay silent. A holder whose fetch is still pending confirms with `can_respond`, and
sends no response if the fetch then fails. Seven cuts of a key server on 3 cores did not reproduce it, so that this was the cause
in those runs is an inference. The fix therefore has two parts, each with a scripted test that fails without it:

- The acknowledgement of the failed fetch marks the holder as unable to respond. A new message from the holder would say the same.
- Once 60% of the responses are in, the rest are awaited for twice the time since the list was closed, counted from the last
  answer or reconnection. The wait is at least 1 s, and at least the time in which the links replace a round's key: giving up
  sooner would cost more than it saves, by a factor of 90 in `whole_network`.
