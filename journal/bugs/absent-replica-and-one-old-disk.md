# The replica that missed a recovery overwrote the newest log

**Found** by a model that tested what the journal had admitted.

**Symptom.** Coordinator 1 was excluded as a voter, and then recovered with 2 while 0 was down. Later 0 and an old disk of 2 elected a leader on the
old log. When 1 started, it dropped the recovery and all rounds since.

**Cause and fix.** As in [An old log replaced intact disks](old-log-replaced-intact-disks.md). The leader now yields, and the rounds resume from 1.

**The old log still answered operators** until a hospital or coordinator 1 connected. That was first taken for unfixable, because the disks of 0 and 2 are byte for byte those of an ordinary
restart without an excluded coordinator. But the coordinators need not tell the two apart: they can treat both as doubtful, since rounds need hospitals anyway. A leader whose generation relied on an exclusion,
or on a majority of restored disks, now answers no query and takes no job command until enough hospitals have compared their entries. `padsum restore` leaves a mark for that, which survives restarts.
Without the excluded coordinator, the status also does not present the leader's figures as current, as for a deposed leader. Electing no leader was rejected: a removal or revocation must not wait for hospitals.

**What cannot be fixed.** If all coordinators start from snapshots of one moment, their disks, clocks aside, and all that they hear equal those after a power failure, when every coordinator must answer without hospitals.
Empty disks at all of them equal a first start. Hospitals whose disks are as old confirm an old log too.
`test_coordinators_that_all_start_from_snapshots_answer_no_operator` is the expected failure.

**Cost.** After a restore, or a restart without one coordinator, job commands need some hospitals, that coordinator or `padsum recover`. Queries wait 15 s, and then warn.

**Tests.** `tests/simulation/test_old_disks.py`, from `test_replica_that_missed_a_recovery_answers_no_operator_with_one_old_disk` on, and the search from `with_restored_leader` with any spare disk.
