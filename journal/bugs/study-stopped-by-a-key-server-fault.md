# A key server's crash stopped a waiting study

**Found by** an independent test of the clients, by a model.

**How it showed.** After a key server was killed during another job's round, `job count` stopped its job with "too many hospitals refuse". None did.

**Cause.** The command counted every `hospital_error` as a refusal. That cause includes the penalty for missing pads, which stays listed until the hospital has worked again.

**Fix.** The status marks such a problem as transient unless the hospital is idle for a reason of its own, or has a stricter policy. The command ignores transient ones.

**Cost.** None. A leader of 0.5.0 marks nothing, so it behaves as before.

**Test.** `tests/operations/test_study_refusals.py`.
