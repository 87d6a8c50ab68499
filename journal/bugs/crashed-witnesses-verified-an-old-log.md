# Hospitals with intact disks verified a log that lacked their last round

**Found** by an independent test of power failures and histories, by a model, from the code.

**Symptom.** The coordinators' disks were copied between two rounds. The next round was saved on all three, and they were killed before its `Publish`. They then started from the copies.

- If the 12 hospitals had been killed with them, rounds went on, and the saved round was given up without `padsum recover` (2 of 2 runs). If they kept running, rounds waited.
- With four hubs that stayed down, the eight other participants verified the old log although they had never stopped, and it took `job pause` (1 run).

**Cause.** The quorum of witnesses assumes that `min_participants` hospitals know of every saved round. Before `Publish`, only the holders did, and only in memory:
5585e693 had removed their fsync when no rule needed it.

**Fix.** A hospital stores the `RoundClosed` entry at once, and a holder's response awaits that write. Of the first `min_participants` listed hospitals, those that get no `Close` get the entry in a `LogHead`, which 0.5.0 stores too.

- Awaiting the write before `Confirm`, as before 5585e693, would put it ahead of a round trip. Now it overlaps that and the fsync of `sent.jsonl`.
- A failed write withholds no response. Such a disk counts as an old one, and a holder that declined for a fault that the leader is not told of could cost every round.
- A participant without pads acknowledges nothing, so one that is cut off or crashes at the close is still no witness. That is the stated limit; an acknowledgement would let any slow contributor lose a closed round.

**Cost,** not measured: one more write of `version.msgpack` per round at each holder and at up to `min_participants` others, and as many small messages.

**Tests.** `test_holder_stores_the_closed_round_before_it_responds` in `tests/simulation/test_witness_quorum.py`, and
`test_all_participants_without_pads_witness_a_round_before_it_is_saved` in `tests/protocol/test_large_rosters.py`. With the fix, both cases on real processes wait for the lost entry.

Later, [all listed hospitals](one-cut-off-witness-let-others-verify-an-old-log.md) got the entry, and the leader [learned of a slow write](slow-hubs-lost-rounds-while-storing-the-entry.md).
