# A member that was added on a restored log forced a recovery

**Found** by an independent test of the fixes to recovery, by a model. The intact disk and the restored log each had a roster entry that the other lacked. Whichever log stayed, a hospital held the
other one's entry, and stopped the rounds until `padsum recover`. No round was lost.

**Cause.** Hospitals stored roster entries as their witness, so that no old log could readmit a removed member. That veto has become redundant: a hospital offers its roster to a leader
with an earlier one, which commits it again.

**Fix.** A hospital no longer stores a roster entry as its witness. Ranking the earlier roster higher was rejected: the new member holds the restored log's entry, and would have vetoed instead.

**Cost.** None known. A roster entry that a hospital stored under an earlier release vetoes until it sees the next round or job change.

**Test.** `test_roster_change_on_a_restored_log_needs_no_recovery`.
