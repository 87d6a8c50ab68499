# A job command that had timed out ran later

**Found** by an independent test of the core, by a model.

**Symptom.** The disks ran low during a round. `job stop` waited, and ended with a timeout or Ctrl-C. Once there was space again, the job stopped.

**Cause.** The leader queues a change until the active round has ended, and kept it after its caller had gone.

**Fix.** The leader refuses a waiting change as soon as the round cannot be saved, and drops one whose connection has closed.
The command now waits for as long as the leader answers, so that a long round cannot outlast it.

**Cost.** None measured.

**Tests.** The two tests on a waiting change in `tests/simulation/test_outcomes.py`.
