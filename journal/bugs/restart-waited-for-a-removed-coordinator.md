# Restarted coordinators waited for one that had just been removed

**Found** by an independent test, by a model, and repeated on real processes.

**Cause.** `member remove` returned at the roster's commit, while the dead coordinator was still a voter. A restart of the others before its exclusion then needed its replacement or `padsum recover`.

**Fix.** The leader replies once every coordinator outside the roster is excluded and the disks record that, or after 75 s. The revocation itself does not wait.
The status stays degraded until a replacement runs, which is true: no further failure is tolerated.

**Cost.** The command takes about 2 s longer, or up to 60 s if that machine has just fallen silent.

**Test.** `test_coordinators_can_restart_right_after_the_removal_of_a_dead_one`.
