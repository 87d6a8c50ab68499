# Hubs with a slow disk lost closed rounds while they stored the entry

**Found** by an independent check of the closed round's witnesses, by a model. No release had it.

**Symptom.** Four paced jobs ran on 13 hospitals, with five other hospitals as hubs. When each fsync of four hubs took 0.95 s, 25 of 42 rounds were abandoned in 40 s, with their key and privacy budget.
Before 9167e722, none of 57 was. With one job, and the hubs in its cohort, none was lost either: their slow uploads lengthened the leader's timeout.

**Cause.** Since 9167e722 a response awaits the write of `version.msgpack`, which has two fsyncs and can follow an earlier write. So the wait doubled to four fsyncs,
while the leader gave up after 3.2 s without progress. The disk did not count as slow, since no single fsync took 1 s.

**Fix.** While a response awaits only that write, the holder's heartbeats have `is_receiving`, for up to 5 s. The leader, also of 0.5.0, counts that as progress. A hung write loses the round as before, but up to 5 s later.

| Rejected | Why |
|---|---|
| Responding after a timeout | A slow holder would again be no witness after a crash |
| A longer idle timeout | It would delay every round that a holder fails, and the shorter timeout after most responses would need it too |
| Appending the entry, with one fsync | Each compaction would still cost four |

**Result.** The same case saved 37 rounds in 30 s and abandoned none, against 57 before 9167e722 (one run each, on five shared cores). That is the remaining cost on such disks.

**Test.** `test_closed_round_awaits_holders_that_store_its_entry_unless_they_hang` in `tests/simulation/test_witness_quorum.py`.
A first version slowed the simulated disk, and passed without the fix: that delays every thread, so the timeouts grew too.
