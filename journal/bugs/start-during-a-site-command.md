# A daemon that started during a site command exited

**Found by** an independent check of recorded histories, by a model. A hospital that started while `site pause` was writing its bundle ended with "in use by another process".

**Cause.** The start took the running command's committed directory for an interrupted change, and did not wait for its lock.

**Fix.** Completing a change waits for the lock. Its holder is past the commit, and only moves files. Two commands that each want to change a directory still refuse each other.

**Test.** `test_daemon_waits_for_a_command_that_is_moving_its_files`.
