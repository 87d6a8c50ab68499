# `verify` reported violations after a restore, and after a flipped bit

**Found** by an independent test of the backups, by a model.

**Symptom.** After a restore and recovery by the manual: "both saved and abandoned". After one flipped bit in a backup's log: a violation for each later round of that file, or those rounds were skipped.

**Cause.** A restored leader abandons the rounds that were closed at the backup, and the checker reported that before it asked whether a recovery had given the round up.
The checker's own decoder stopped silently at a frame that the chain check had corrected.

**Fix.** A round that was given up is not reported, and neither is an abandonment in an unverified log, which the real log may replace. The checker reads a backup's corrected frames.
It names a replica's damaged file, and takes no absence from it as proven.

**Cost.** The event of an abandonment has one more field. Records of 0.5.0 lack it, so there a replaced log's abandonment is still reported.

**Tests.** `tests/audit/test_false_violations.py`.
