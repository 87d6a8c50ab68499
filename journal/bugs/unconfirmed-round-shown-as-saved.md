# Without a leader, a round on one disk was shown as saved

**Found** by an independent test of the recorded history, by a model.

**Symptom.** Both followers crashed during a commit and the leader restarted. `export --aggregate` and `job list` then returned that round.

**Cause.** A restarted replica could not tell its last committed entry from an unconfirmed one, so queries without a leader read all entries,
while `backup` read too few.

**Fix.** With [the commit marker](last-commit-forgotten.md), every query reads the committed entries. Only the summary for `padsum recover` includes the others.
An earlier backup is still accepted if the replica holds its last entry unconfirmed.

**Cost.** A disk of 0.3.0 has no marker, so until its first leader after the upgrade such queries omit its last entries.

**Test.** `test_queries_without_a_leader_show_exactly_the_confirmed_rounds` in `tests/replication/test_backup.py`.
