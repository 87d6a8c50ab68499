# A holder that failed after the list lost every round

**Found by** an independent test of the rounds and key use, by a model.

**How it showed.** With three hubs, one full disk made every round of every job close and fail: 35 in 90 s, each with its key and privacy budget. Killing that hub restored the rounds.
Likewise, once responses took 12 s at a timeout of 6 s, all 26 rounds after the first were lost.

**Cause.** The leader recorded no decline and no missing answer after the list, so only further spares could cover such a holder, and three hubs allow none. The timeout followed only the uploads.

**Fix.** A lost closed round names the holders that it has lacked. One that declined, or was connected and sent nothing, is suspended at once. A suspension of 5 s ends long before a paced job's next round,
so from the second failure on, plans also avoid the holder for 2 to 16 periods, unless no round is possible without it. Each such trial costs a closed round.
So a site that knows that it cannot record a response says so, in an advisory value, and is in no job's plan until its own probe succeeds.
The timeout follows the slowest response that a round has needed, and a new leader inherits that measurement.

**Cost.** The first failure still loses the rounds that are active: 2 with the full disk. With the slow responses, 3 to 5 were lost until the timeout covered the overlapping rounds, which share the uplinks. A holder that has failed repeatedly without knowing why returns up to 16 periods,
or 300 s, after it has healed. A longer timeout leaves less of the key's lifetime usable.

**Test.** `tests/protocol/test_failed_holders.py` and `tests/hospital/test_sent_recorder.py`.
