# An upload is fixed before its pads are drawn

**Problem.** Two runs from one [memory snapshot](../bugs/memory-snapshots.md) could send different uploads under one plan.

| Snapshot | How the second upload differed | Shown by |
|---|---|---|
| After the draw | It lost one key server's reply and skipped those links, or masked a newer update, with the same pads | An expected failure in `tests/protocol/hospital/test_machine.py` |
| Before the plan | It has the same boot nonce, so it accepted the plan again and drew fresh pads | Two equal scripts gave two payloads. Two uploads under one plan leak in the rank test |

The documents of 0.4.0 named only the first case.

**Options.**

| Option | Result |
|---|---|
| Decline only if a key server does not reply | Tried for 0.4.0: 41 of 857 simulated rounds lost, against 38 of 842. The newer update remains |
| One more call to a key server, after the vector is fixed | Believed necessary then. That was wrong: the draw itself is that call, once it comes last |
| Fix the vector and the skips at the plan's arrival | Closes the first case only |
| Also one draw per plan hash, sender and link | Closes the second, unless the leader gives the two runs disjoint links. With a skip limit above half of the holders it could, since skips were outside the plan hash |
| **Also put the skips into the member's Merkle leaf** | Chosen. No message grows |

A key server records a draw when it is requested, not when it succeeds, so two concurrent requests cannot both pass.
It keeps the record in memory. An fsync per draw would be on every round's critical path, and would only cover a resumed snapshot, a lying leader and a restart of all of
that sender's key servers within one round.

**Cost.**

- A key server that fails between the plan and the draw now costs the round, where spare skips could save it before. The declines name the links, so the next plan avoids them.
- A failed draw spends its update's budget. A hospital therefore offers no update while a draw is outstanding.
- The rule that started training at the plan, ahead of the masking, is gone: both are now the same moment.

**A mistake.** The first version checked the skips only after it had encoded the update, so a malformed plan spent budget. The tests with a lying coordinator found that.

**Limits** were that devices know no plans, and that a copied holder can confirm two lists. [Witnesses of a draw](snapshot-witnesses.md) later narrowed the first, and made the key servers' record outlive a restart.
