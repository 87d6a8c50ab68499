# Check of the save quorum

A model that had not written it checked [the save's wait for `min_participants` witnesses](save-quorum.md) on real processes. No later commit had changed the segments or the pruned jobs.

**Verdict.** Keep it. No round waited once enough hospitals were back, and no command hung. It had two bugs, both milder than the one that it fixes:
the [status named no hospital](../bugs/status-named-no-missing-witness.md) (fixed), and a [change of leader loses the waiting round](../bugs/leader-change-loses-a-round-without-witnesses.md) (open).

## Runs

A round needed 10 hospitals. Each fault came at the round's close and left nine, and each case ran once.

| Federation | Case | Result |
|---|---|---|
| 11 hospitals, four hubs | Kill, full disk, hung disk | The round waited, and was saved after the repair |
| | `job pause`, `job stop`, `member remove`, `handover`, SIGTERM of the leader | Each ended within 8 s, and abandoned the round |
| | Failover | The round was lost, and later ones were saved |
| | Backup with a prune, `recover`, a second job's start | Each ended within 1 s. `recover` changed nothing, and the round was saved later |
| 10 hospitals, four hubs | Failover in the feature statistic's round | It was lost, and the job then got a statistic |
| 10 hospitals, no hubs, two aggregator nodes | Kill, full disk, hung disk, a pause and an aggregator's crash | The round waited, and was saved after the repair |
| | Failover, `job stop` | The round was lost or abandoned, and later ones were saved |
| 11 hospitals, `graph` | Kill, pause, full disk | No wait: the round needs every response, and was abandoned |
| 12 hospitals, four hubs, two jobs | One coordinator and two hospitals of 0.5.0, handovers, exactly 10, a commit with `--leave-behind` | Rounds went on, in two runs. After the commit and a full disk, they resumed once one of the two had upgraded |
| 12 hospitals, four hubs | One participant cut off, and all coordinators from snapshots before a saved round | A present hospital vetoed the log |
| 18 hospitals, five hubs | The history checker with prunes, two runs with 30 faults | It passed, with 576 saved rounds |

The first mixed run lost two rounds with seven uploads, between the last coordinator's upgrade and the end of the commit. The second lost none there, and one without uploads around a handover. Both ran on two overloaded cores, and these rounds had no close. The cause was not established.

Two earlier runs of the history checker failed. In the first, it could not read the key servers' encrypted replies. In the second, no coordinator answered from the time that another federation had started on its two cores.
The two runs in the table repeat its fault schedule with cores of their own.

## The proof

The intersection of *k* witnesses and *N* − *k* + 1 hospitals is right, and holds with enrolments and removals as before. Two statements were too narrow, and are corrected:

- The table's exceptions named the present *participants*. A witness can now be any member, so an old disk of an unlisted one allows the second history too.
- Any later entry vetoes a snapshot from between close and save, and not only the save.

## Changed tests

| Test | Verdict |
|---|---|
| `test_min_participants_hospitals_witness_a_round_before_its_save_if_its_participants_are_cut_off` | Moved and stricter: it also delays `StoreClose` and checks the sums. The dropped `assert witness_count` follows from the remaining one. It fails with the rule turned off |
| `test_holder_stores_the_closed_round_before_it_responds` | Its cases are unchanged. Both new ones fail if the acknowledgement precedes the write |

**Not tried.** The rate of rounds, five coordinators during a wait, key devices, and thousands of hospitals.
