# `padsum recover` kept another log than it listed

**Found** by independent tests of the operator's tools and of the recorded history, by a model.

**Symptom.** The operator reached the intact coordinator, but two restored ones did not. The command announced 50 rounds and kept 11.

**Cause.** The request named no log, so any majority continued from the newest that it reached.

**Fix.** The request names the last model version of the log that stays, and those of all listed logs. A replica refuses it, and a proposer
stops, if its majority would keep another log or drop an unlisted one. The operator's client compares the logs by hash itself.

**Cost.** In that situation the command now exits with 1, and asks the operator to connect or stop the coordinator.

**Test.** `test_recovery_is_refused_unless_it_keeps_the_listed_log`.
