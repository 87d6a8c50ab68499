# Hospitals that had missed the last rounds verified an old log

**Found** by a design review, and shown on real processes by an independent test of the admitted limits; both by models.

**Symptom.** 12 of 26 hospitals were down while the others saved rounds and the job was stopped. All coordinators returned from snapshots, and those 12 connected first.
The old log passed without a warning, the job resumed, and its new rounds forked from the real log.

**Cause.** The quorum was the smaller of *N* − *m* + 1 and *m*, for *N* hospitals and *m* = `min_participants`. Only the first includes a participant of every round, as the manual promised.
Rounds did not wait for the verification either, since their own *m* hospitals had always sufficed for it.

**Fix.** The quorum is *N* − *m* + 1 members of the log's roster. Where that exceeds *m*, the leader opens and saves no round before. `padsum recover --accept-log` ends the wait without ending a job.

**Cost.** Rounds wait for more hospitals after a start of all coordinators; see [the decision](../decisions/unverified-logs.md#the-full-quorum).

**Tests.** `tests/simulation/test_witness_quorum.py`, in whose first test the old code saved 11 rounds on the old log, and `tests/cluster/test_unverified_log.py`.
