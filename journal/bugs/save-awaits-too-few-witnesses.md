# A save awaited too few witnesses if there were few hubs

**Found** by an [independent check](../decisions/check-of-the-witness-limits.md) of a proof that had made it a limit, by a model.

**Symptom.** Of 40 scripted hospitals, 8 were hubs, and a round needed 10. The participants did not get the closed round's entry, and the round was saved with 8 witnesses.
The other 32 exceed the quorum of 31, and could verify a snapshot that lacks the round.

On real processes, with 12 hospitals and four hubs, three were cut off after their upload. The round was saved, and the coordinators were killed before its `Publish` and started from snapshots.
Those three verified the old log, which took `job pause`.

**Cause.** The save awaited only the responses that decode the sum, each of which follows its holder's write of the entry. Those can be fewer than `min_participants`:
with few hubs, but also without any, since spare holders need not respond.

**Fix.** From cluster version 2 on, the save [awaits the writes of any `min_participants` members](../decisions/save-quorum.md).

**Result.** The same case on real processes saved nothing for 40 s, and the status named the missing witness. The round was published 0.5 s after one of the three was reachable again,
and that hospital then vetoed the snapshots (one run each before and after).

**Tests.** `tests/protocol/test_close_witnesses.py`, whose first test was the expected failure, and `test_holder_stores_the_closed_round_before_it_responds` in `tests/simulation/test_witness_quorum.py`.
