# A coordinator's restart waited for another's catch-up

**Found** by an independent test of the replication, by a model. A [fix for failed disks](failed-disk-beside-an-excluded-replica.md) caused it, and no release had it.

**Symptom.** A replacement went silent during its catch-up, and a follower restarted 10 s later. Rounds stopped until the replacement returned.
Beside a running joiner, a restart waited for its batch write: 10 s instead of 5 s at 50 ms per sync, and over 60 s at 2.5 s.

**Cause.** That fix ended an exclusion at the admission. The joiner then counted as a voter, and a restarted voter is untrusted,
so the log was complete only with the joiner's promise.

**Fix.** An exclusion again ends after the catch-up.

**Rejected:** excluding a silent joiner sooner leaves a shorter window, and the wait for the write. Ending the exclusion only once a disk
fails is too late, because that entry needs the failed disk.

**Cost.** A disk that fails during a catch-up again needs an operator.

**Test.** `test_restart_of_a_voter_does_not_wait_for_a_joiner`.
