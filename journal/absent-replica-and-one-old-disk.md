# The replica that missed a recovery overwrote the newest log

**Found** by a model that tested what the journal had admitted.

**Symptom.** Coordinator 1 was excluded as a voter, and then recovered with 2 while 0 was down. Later 0 and an old disk of 2 elected a leader on the
old log. When 1 started, it dropped the recovery and all rounds since.

**Cause and fix.** As in [An old log replaced intact disks](old-log-replaced-intact-disks.md). The leader now yields, and the rounds resume from 1.

**What cannot be fixed.** Until a hospital or coordinator 1 connects, 0 and 2 still lead, and answer operators from the old log. Their disks are byte for byte
those of an ordinary restart without an excluded coordinator, which must elect a leader. A longer wait for the hospitals would only move the window.
The reproduction also counted that answer as the bug, so it was rerun without that condition.

**Tests.** `tests/simulation/test_old_disks.py`, and the search from `with_restored_leader` with any spare disk.
`test_replica_that_missed_a_recovery_elects_no_leader_with_one_old_disk` shows the rest, as an expected failure.
