# A save awaits too few witnesses if there are few hubs (open)

**Found** by an [independent check](../decisions/check-of-the-witness-limits.md) of a proof that had made it a limit, by a model.

**Symptom.** Of 40 scripted hospitals, 8 were hubs, and a round needed 10. The participants did not get the closed round's entry, and the round was saved with 8 witnesses.
The other 32 exceed the quorum of 31, and could verify a snapshot that lacks the round. [An earlier check](../decisions/check-of-closed-round-witnesses.md) showed that on real processes.

**Cause.** The save awaits only the holders' writes of that entry. Hospitals outside the list get no entry before the save.

**Fix.** None was implemented, for lack of time. The save could await the writes of any `min_participants` members, which needs a new acknowledgment, and so a cluster version.

**Test.** The expected failure `test_min_participants_hospitals_witness_a_round_before_its_save_if_its_participants_are_cut_off` in `tests/protocol/test_large_rosters.py`.
