# An isolated leader handed over to a follower that was isolated too

**Found** by a model, in the trace of a simulation that had begun to fail for [another reason](tests-raced-with-a-deposed-leader.md).

**Symptom.** Two of three coordinators reached no hospital. At 15.6 s the leader handed over to the other isolated one, which handed over to the third at 19.2 s.
Rounds went on, but each such handover waits only 0.25 s for the open round, and so can cost its key.

**Cause.** The successor was chosen by its reported fault alone. A replica reports no `route` fault while it is busy, or for 10 s after its number of hospitals has reached a new maximum, and then 3 s more.
That keeps a leader in place, but also made such a follower look as good as one that reached every hospital.

**Fix.** A leader with a `route` fault also compares its peers' present numbers of hospitals, which their heartbeats already carry, and skips those that are as badly off as itself. No message changes.
Handovers for other causes choose as before: a follower that has just restarted reaches few hospitals for a while, and must remain a successor for a leader that stops or has a slow disk.

**Test.** `test_isolated_leader_skips_an_isolated_follower_that_reports_no_fault_yet`. Not repeated on real processes.
