# `padsum recover` omitted losses, misdated the log, and acted on a healthy cluster

**Found** by independent tests of the recorded history and of earlier leads, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| With one coordinator absent, neither the hospitals' rounds nor their job were listed | only a proposer asked the hospitals, and there was none | every stalled replica asks and compares |
| The log "ended" at the restart, and too few IDs were skipped | its last entry was the new `TermStarted` | the last model version dates it |
| An operator who could not reach the leader replaced a healthy generation, and was told that the job was paused | replicas obeyed under any leader, and the client ignored the followers | replicas refuse under a leader without a veto; the last line says what happened |

**Cost.** Hospitals send their newest entry to all coordinators while those wait for a recovery.

**Tests.** `test_recovery_is_refused_unless_it_keeps_the_listed_log`, `test_recovery_is_refused_under_a_leader_that_can_save_rounds`,
`test_recover_changes_nothing_while_only_the_leaders_reply_is_late`.
