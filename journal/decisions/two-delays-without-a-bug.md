# Two delays that break no promise

Both were examined by a model. No code changed.

## The first round of 1,000 hospitals

It was abandoned in [both runs](where-the-time-goes.md), with 1,013 and 1,213 nodes on 32 cores. That size was not run again, so the cause is inferred from one run's report, the code and a small run.

- The round was lost about 5.5 s after its opening: "64 of 64 holders are connected, 13 have every pad". That was before its timeout, so the leader awaited no holder any more, and most had answered that pads were missing.
- Just before, over 100 hospitals reported key servers whose replies took 1.6 to 2.0 s. The key servers waited for a core for 37 to 60% of the time.
- A call waits 1.5 s plus twice the server's recent peak latency. The assumed first peak halves every 30 s, and the start took 76 s, so the first round's timeouts were probably near the least one. A holder does not repeat a fetch that has timed out.
  The late replies raised the peak, and none of the next 43 rounds was lost.

With 13 hospitals and unpaced rounds, the key server was paused just after a round's uploads. A pause of 1 s lost no round. One of 3 s lost that round with the same reason ("13 of 13 holders are connected, 0 have every pad") and the next one, and the rounds then went on.

The [timeout](../../docs/key-delivery.md) and the loss of rounds on [an overloaded machine](../../docs/operations.md) are documented. The round had no list, so it cost key and about 6 s, but no privacy budget.
A paced round waits longer. A higher least timeout was [measured and rejected](overload.md#why-the-first-rounds-are-lost), and a slower decay before the first round could not be verified without that size.

## 34 s without a round during a shrink

It was [seen once](check-of-the-witness-limits.md), with buffered key that the jobs already exhausted, and with other faults. Its record no longer exists.

It did not repeat in one run on real processes without other faults: 14 hospitals, four hubs, standard key calls at 4 KB/s, three jobs, and coordinator 4 as the leader.
`padsum resize-coordinators` changed the leader twice within 5 s, and the longest gap was 9 s. The status named no key server.

Each change of leader [destroys the buffered key](../../docs/key-delivery.md#real-devices), and a shrink can have two: the handover and the revocation. Links without stock must then generate a whole round again,
which would explain a longer gap. Short key may delay a round.
