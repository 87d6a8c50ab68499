# `prune` and `job wait` trusted an old log

**Found** by independent tests of the core and of the recovery, by models. A prune succeeded while a restored log was in doubt; nothing was lost. By reading, `job wait` reported a recovery whenever a leader's log lacked its job.

**Causes.** A prune confirmed only the leader's term. `job wait` did not ask whether a recovery had happened, although coordinators on old disks answer until a newer one returns.

**Fix.** A log in doubt refuses a prune, also on a full disk. `job wait` fails only once the leader's log has a later forced recovery, and otherwise warns and waits.

**Cost.** After a restore, a prune needs some hospitals, as job commands do.

**Tests.** `test_restored_log_answers_no_operator_until_hospitals_have_confirmed_it` and `test_wait_outlasts_an_old_log_that_no_recovery_has_accepted`.
