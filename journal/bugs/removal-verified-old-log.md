# Removing absent hospitals verified an old log

**Found** by an independent test of [the full quorum](uninvolved-hospitals-verified-old-log.md), by a model, after another had found the same gap for queued jobs.

**Symptom.** All coordinators returned from snapshots, and only the 12 of 26 hospitals that had missed the lost rounds ran. The operator removed three of the others.
The log then passed without a warning, although 11 members held later entries.

**Cause.** An unverified log accepts rosters, and the quorum was computed from the latest one. The removed hospitals had been participants of the lost rounds.

**Fix.** Hospitals that were removed after the log's last round or job change count as absent, up to a quorum of all members. The earlier roster is read from the log, so a restart changes nothing.
Counting every removal ever would have been simpler, but an old federation would then need all of its hospitals after each power failure.

**Cost.** A removal no longer shortens the wait; `padsum recover --accept-log` does.

**Tests.** `tests/simulation/test_witness_quorum.py`, in which the old code saved 10 rounds on the old log. `tests/cluster/test_unverified_log.py` had expected the lower quorum, and now requires the former one.
