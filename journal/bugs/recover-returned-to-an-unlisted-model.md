# `padsum recover` returned to an earlier model than it had listed

**Found** by an independent test of the replication, by a model, from the code. Its script passed, because repair had already copied the blob.

**Symptom.** The command listed 50 rounds. One aggregate then became unavailable before the confirmation. It exited with 0, and the job had 7 rounds.

**Cause.** The leader committed whichever model it could rebuild.

**Fix.** The request names the listed model, and the leader commits only that one or the log's last. Otherwise rounds wait, the command
names the blob, and a second `padsum recover` lists the larger loss.

**Cost.** Coordinators keep the request only in memory. A leader that has restarted or missed it needs the command again before it returns to an earlier model.

**Test.** `test_job_returns_to_no_earlier_model_than_the_recovery_has_listed`.
