# One participant that was cut off let the others verify an old log

**Found** by an independent check of the closed round's witnesses, by a model, from the code.

**Symptom.** Of 12 hospitals, four were hubs. Hospital 4 was cut off after its upload. The round was saved, and the coordinators were killed before its `Publish` and started from snapshots.
Hospitals 4, 10 and 11 verified that log, and it took `job pause`. The last two had been connected throughout, so the stated limit did not cover this.

**Cause.** Only the first `min_participants` listed hospitals got the `RoundClosed` entry, which is exactly what the quorum needs if each receives it.

**Fix.** All listed hospitals get it. The same case now waits for the lost entry. Choosing the first connected ones would not do, since the leader notices a partition only later.

**Cost,** not measured: one more message and one more write of `version.msgpack` per round at each further participant without pads. No round waits for either.

**Test.** `test_all_participants_without_pads_witness_a_round_before_it_is_saved` in `tests/protocol/test_large_rosters.py`.
