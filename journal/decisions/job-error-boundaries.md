# Where a job's error ends

**Problem.** One job's MemoryError [crashed every leader](../bugs/job-error-crashes-every-leader.md). It can arise at any allocation, so guards around single calls had missed most places.
After an exception, the job's state may be half changed, and the effects of that call are lost.

**Options at the leader.** Only the last one was built; the others were judged from the code.

| Option | Why not, or why |
|---|---|
| Pause the job, and restart the leader's state machine | Trusts no damaged state, but costs every other job its open round, like a failover |
| Discard the job's coordinator, and load it again from the log | Loads a model and sends all snapshots again just when memory is short. Commits in flight would have no owner |
| Keep the coordinator, abandon its rounds, and pause the job | Chosen. Rounds are the only state that a failure leaves unusable, and the pause and resumption already existed |

A round records whether the daemon has one of its effects, as the last step of each call. It is abandoned only after that effect's answer, so an abandonment never overtakes a list, and a lost effect is not awaited.
If the failure has kept the job from adopting a committed entry, its model or rounds differ from the log. The leader checks that, and stops with an `InvariantError`.

**Aggregators** drop the round's sum and relay its uploads to the leader, which either adds them or pauses the job. Dropping the round itself would have made the leader request the uploads again until the timeout.

**Hospitals** turn the exception into the refusal that they already send for an invalid message. Only its type leaves the site. The ledger, the witness, the roster and the audit log belong to all jobs, and have no boundary.

**Tests.** A boundary would hide defects from all other tests, so under pytest and in the simulation every exception is fatal, unless a test asks for `job_boundaries`.

**Not covered.** A MemoryError in shared state, other than in a [replica's reads, writes and calls](../bugs/replica-exited-without-memory.md), still stops that process. So would an exception in the key allocator's ordering of all jobs.
