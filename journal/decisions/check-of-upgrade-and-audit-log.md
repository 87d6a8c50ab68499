# Check of the upgrade's fixes and of the audit log's writer thread

By a model that did not write the changes.

| Subject | Check | Result |
|---|---|---|
| Audit log | Hung, failing and slow writes in `audit/` of the leader, a follower, the key server and two hospitals, for 25 s under load; then release, SIGTERM or SIGKILL | No false violation or alteration, and memory stayed level. All exited within 8 s of SIGTERM. [Events were lost without a trace](../bugs/stalled-audit-log-lost-events-silently.md), which is fixed |
| Events before their effects | The code | They are, except after a write has hung for 5 s. Such a daemon now goes on, as with a full disk |
| `cluster-version --commit` | Hubs or a cohort left behind, others left behind, and a hospital back on 0.5.0 | Refused, accepted and refused, and rounds went on |
| A new import during a job of 0.5.0 | At two of 12 sites | The job went on |
| Late imports | Each role's imports after its start | [Fixed, except for a running 0.5.0](../bugs/installation-under-running-hospital.md) |

**Changed test.** `test_epsilon_bound_covers_a_lost_update_that_raised_the_budget` asserted a "bound" of 2 for a job that it had shown to spend more, which was the fault itself.
Expecting 8 is right and stricter. It passed 8 of 8 runs on busy cores, but killed the hospitals without waiting for the leader's entry, which can take 0.5 s. It now waits for that entry, with the same assertions.

**Not tried.** Without a leader, `cluster-version` still takes the highest report. A hung write that completes only after the next process has read the last hash would break the chain.
