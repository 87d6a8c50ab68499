# A late participant list failed the test of mixed releases

**Found** in one run of `tests/released/test_mixed_releases.py` at high load.

**Symptom.** A hospital's audit log had a `MessageRefused` for a `Close`, and the test permitted none.

**Cause.** The test was wrong. A hospital's timeout of a round runs while the leader commits the list, and it then destroys the round's pads. It must refuse the list, and its `Decline` lets the leader go on. 0.5.0 does the same.

**Fix.** That test and `test_rolling_upgrade.py` permit one reason, "is not active at this hospital", and only for a round whose plan that node accepted at least a timeout earlier. The first version did not compare the times, and an independent check found that it would also pass a round that was dropped early. A refused plan, a malformed message and any refusal by a coordinator still fail them.

**Test.** `tests/protocol/test_late_close.py` delays the list past the timeout, and gets that refusal and no other.
