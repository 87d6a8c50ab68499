# Each status began a slow read of the log anew

**Found** by an independent check of [the status's read timeout](unreadable-costs-had-no-cause-in-the-status.md), by a model, from the code. No release had it.

**Symptom.** With a mock log whose latest entries took longer than 1.5 s to read, no status ever had `hospital_rarely_included`, and each took that long.
A read has up to 64 batches, so 24 ms per batch suffice, as on a slow disk or from a distant peer. It was not run on real processes.

**Cause.** The timeout cancelled the read, which keeps nothing until its end.

**Fix.** The read goes on in one task, which later requests await too. A status still waits for at most 1.5 s.
Resuming from the last batch was rejected: it would never get past a segment that cannot be repaired.

**Test.** `test_read_that_outlasts_the_timeout_serves_a_later_status` in `tests/coordinator/test_status_timeout.py`.
