# With key devices, a site that keeps reconnecting never contributed

**Fixed** at the third attempt. **Found** by an independent test of key delivery, by a model. With a refill of 17 s and a reset every 7 s, a site was in none of 10 rounds.

**Cause.** The fix for [resumed snapshots](memory-snapshots.md) destroys a hospital's drawn key at each new session, since another run
may have used it. Nothing inside a snapshot can show that it has not.

| Option | Verdict |
|---|---|
| Leave the key in the device until it completes a pad | Tried: the site was in none of 9 rounds. Probably the next reset destroyed each whole pad before a round opened |
| Each peer grants each pad once | A hung holder would cost the upload, and a link between two such sites would have no end that can be trusted to remember |
| The device grants each round once | Built in `276031b`, and undone |

**The tokens.** After two sessions in a row had lost their key, a hospital asked its peers for tokens. A token was the ID of a key that the peer had
drawn and discarded. Key that was requested while the hospital held a token outlived its session. Before a round's pads were released, the
hospital fetched its first token. Of all runs from one snapshot only one should get it, and the others destroyed their buffers.
On real processes, with 12 hospitals, a round every 12 s and a reset every 7 s, the site was then in 13 of 16 rounds instead of 0 of 17.

**Why it was undone.** An independent test of that change, by a model, found two new bugs on real processes:

- **A pad was used twice.** After three reconnections, the site was resumed from a memory snapshot and its device was restored. The device
  then delivered the token again, and the buffer survived. Without tokens, that case is safe. The device was the only witness, so no variant of the design avoids this.
- **Rounds stalled.** Two handovers put every site on tokens. One device's outage then failed their fetches and destroyed buffers that would have outlasted it.

Both are worse than one site's absence.

**Fix.** Another run can have used the buffer only under a plan. So each acceptance of a session carries the number of this term's rounds that have listed the hospital as a
contributor, and the sum of their IDs. The hospital keeps the same two numbers for its draws, and keeps its key only if the term and both numbers agree. Neither the device
nor a peer is asked, so neither bug of the tokens can return.

| Rejected on paper | Why |
|---|---|
| The ID of the last plan | Plans of different jobs arrive out of order |
| The number alone | A late draw for an earlier plan would hide a later plan that another run has served |
| Counting plans at their arrival | A snapshot between a plan and its draw would keep key that the other run has used |

**Cost.** This trusts the leader, as the former rule did: a lying leader could already keep the old session open for a resumed run. The lie is now easier to tell.
A change of leader, and a plan that was lost or declined, still cost the buffer. The fix was not run with real snapshots.

**Tests.** `tests/keys/test_sessions.py`.

## Independent check

A model that had not written the fix found that **within one process no kept key can be used twice,** whatever the leader says: keeping key changes nothing about its removal on first use.
The leader's count lives as long as its term, and a late draw can only make the numbers disagree.

With a snapshot from between a plan and its draw, there was a gap. A draw counted even if it failed. A resumed run whose oldest key had become too old could fail that draw, keep the newer key that the first run had used, and agree with the leader.
A draw now counts only if every buffered link has given its pad, so a failed draw also costs the buffer at the next reconnection.

By reading, two runs from such a snapshot can still both succeed with different, overlapping keys, if their clocks or the order of two jobs' draws differ. A device knows no plans, so it cannot refuse the second. The protocol page now says so.
