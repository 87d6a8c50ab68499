# A save awaits `min_participants` witnesses

**Problem.** A log is verified by *N* − *k* + 1 hospitals, where *k* is `min_participants`. That finds a lost round only if *k* have stored its close, and [fewer had](../bugs/save-awaits-too-few-witnesses.md).

## Who counts

| Option | Verdict |
|---|---|
| Raise the quorum to *N* minus the fewest responses, plus one | With four hubs, nearly all hospitals would be awaited after each restart of the coordinators |
| Await *k* listed hospitals | One dropout after its upload would cost a round with exactly *k* |
| Ask all members in each round | A write and two messages per round at thousands of hospitals outside the cohort |
| **Any *k* members, asked in two stages** | Chosen |

A response counts, so a round that needs at least *k* responses has the same messages as before. In any other, the listed hospitals that hold no pads get `StoreClose` in place of `LogHead`,
together with `Close`. Their answer takes one exchange and the responses take two, so no round trip is added. If too few have answered 0.3 s after the responses suffice, all connected members are asked,
and again once per second. The repetition covers reconnects, restarts and failed writes without any further state.

The count is in the leader's memory. A new leader gets the responses again, and asks again.

## With fewer than *k*

| Option | Verdict |
|---|---|
| Save after a timeout | The same bug |
| Abandon at the round's timeout | Loses its key and privacy budget, and gains nothing: no round can open with so few |
| Wait without a limit | `job stop` and the removal of dead hospitals await the round's end, and would hang |
| **Wait, unless a change awaits the round** | Chosen. The timeout of 6.4 s covers the 5 s for which a response awaits a slow write |

A first version counted that timeout from the responses. A returning hospital can itself cause a move between aggregators, which would then have abandoned the round just before its acknowledgement. It now counts from the change.

A leader that fails during the wait takes the responses with it. Its successor finishes the round only while the holders still have it, like any inherited one.

## Cost

- A round that is decodable with fewer than *k* responses waits for the *k*-th fastest write. Its rate was not measured.
- With few hubs, each participant without pads sends one more small message per round.
- If fewer than *k* hospitals remain, their last round is saved when one more returns, and no longer at once. A hospital that cannot write `version.msgpack` sends no acknowledgement.

Hospitals of 0.5.0 cannot acknowledge a write, so the rule starts with cluster version 2.
