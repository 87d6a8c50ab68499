# With key devices, a site that kept reconnecting never contributed

**Found** by an independent test of key delivery, by a model. With a refill of 17 s and a reset every 7 s, a site was in none of 10 rounds.

**Cause.** The fix for [resumed snapshots](memory-snapshots.md) destroyed a hospital's drawn key at each new session, since another run
may have used it. Nothing inside a snapshot can show that it has not.

| Option | Verdict |
|---|---|
| Leave the key in the device until it completes a pad | Tried: the site was in none of 9 rounds. Probably the next reset destroyed each whole pad before a round opened |
| Each peer grants each pad once | A hung holder would cost the upload, and a link between two such sites would have no end that can be trusted to remember |
| **The device grants each round once** | Built. It delivers a key once, whatever the leader does |

**Fix.** After two sessions in a row have lost their key, a hospital asks its peers for tokens. A token is the ID of a key that the peer has
drawn and discarded. Key that is requested while the hospital holds a token outlives its session. Before a round's pads are released, the
hospital fetches its first token. Of all runs from one snapshot only one gets it, and the others destroy their buffers.

- A second token takes over at each fetch. It is chosen before the request, because two runs from a later snapshot both get the reply.
- A device may drop unfetched keys, so a token is also replaced after an eighth of `max_key_age_s`, between 2 and 30 s. With a fixed 30 s
  and a device that kept them for 2 to 8 s, the site lost its key and declined a round.
- A draw for a token postponed the link's next refill by 3 s, and one simulated federation of 36 resumed at 35% of its rate. It now restarts the short intervals.
- The first token is fetched twice. A device that delivers it again proves nothing, and the buffers are destroyed.
- Tokens end once a single session has supplied a round's pads. Stable sites never use them, so their buffered key still outlasts a device's outage.

**Result** on real processes, with 12 hospitals, a round every 12 s and a reset every 7 s: the site was in 0 of 17 rounds before, and in 13 of the 16 after
its first. With three such sites, all three were in all 13 rounds.

**Cost.** Such a site waits for one `dec_keys` call per round and device, and spends one key per round and renewal. If that call fails, it loses
the round and its buffers. Each link message has two more fields.

**Tests.** `tests/keys/test_token_chain.py`, which also resumes random snapshots, and
`test_site_that_keeps_reconnecting_uses_the_key_of_an_earlier_session`. The former expected failure drew a pad without any device call, which no safe rule allows.
