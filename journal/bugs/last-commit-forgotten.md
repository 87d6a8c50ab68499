# A restarted coordinator did not know that its last entry was committed

**Found** by independent tests of the recorded history and of the operator's tools, by a model.

**Symptoms.** After a restart without a leader, `padsum backup` omitted a finished job's last round, or refused to extend a
complete backup. Two coordinators that had excluded the third between paced rounds waited for it after a restart.

**Cause.** Each record holds the commit index from the time of its proposal. Only the next record confirmed an entry, and
an idle log has none.

**Fix.** `replica/commit` holds the index and hash of the last committed entry. Every replica writes it after each commit that no
later record confirms, and the leader sends its report at once when a commit leaves it idle. A start applies the marker only if the
log has that hash, so a marker from before a restore or a downgrade confirms nothing. `padsum restore` writes it for the backup's last entry.
That overwrote the marker of a log that the operator had moved away for the restore, as a model saw by reading. The file now keeps up to 8 markers of other logs.

**Cost.** Up to one small durable write per commit and replica, beside the commit path, and one more report to each follower. Earlier
releases ignore the file. A crash of every replica in the milliseconds between a commit and that write leaves the entry unconfirmed
until the next leader commits it.

**Tests.** `tests/replication/test_commit_marker.py`, and `test_log_that_was_moved_away_for_a_restore_keeps_its_last_commit`.
