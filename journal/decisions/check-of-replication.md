# Check of the copy before the vote, and of the full quorum

By a model that did not write the changes. It then fixed its own finds, and those fixes have had no independent check.

## Finds

[A shrinking trusted unread files](../bugs/shrinking-trusted-unread-files.md), [a removal verified an old log](../bugs/removal-verified-old-log.md),
[a failure of etcd stopped rounds](../bugs/etcd-failure-awaited-absent-hospitals.md), and [a restart trusted a late heartbeat](../bugs/restart-trusted-a-late-heartbeat.md).

## What held on real processes

- The external history checker, unchanged, found no violation in three runs. The first had 345 saved rounds, 17 faults, a growth and a move.
  The second, with all of those fixes but the one for removals, had 262 saved rounds, 20 faults, three shrinkings and two growths. The third, with all fixes, had 408 saved rounds, 9 faults, a move and a shrinking.
- Coordinators of 0.5.0 beside new ones joined a long log, grew and shrank, and every disk had every blob. The leader was new at the start.
- A hospital vetoed a log that an operator had accepted. Rounds stopped, a second `--accept-log` was refused, and `padsum recover` worked.
- A shrinking waited while the blobs of two remaining disks gave read errors.

By the code, a damaged or unreadable blob stops rounds only if a lagging replica needs it and every other holder is absent. With three coordinators that is two faults, of which one is tolerated,
and a vote without the blob would break the rule that a saved round is on a majority. So the wait is right. This case was not run on processes.

## Verdicts on changed tests

| Change | Verdict |
|---|---|
| The reproductions of shrinking, growth, the second new disk and the uninvolved hospitals | As strict. Each still shows its bug on 0.5.0, and reaches its trigger on the new code. The last one accepts a log only before its trigger |
| `tests/replication/test_backfill.py` | As strict. The dropped tests covered only the deleted copy of raw segments. The case of a prune during a copy that 0.5.0 has deferred is left to the simulation |
| The simulation's checker | Stricter: it checks the disks after each step. Its check at the commit takes the smaller majority during a change, and the new one covers both |
| Seed 7200094 without its expected failure | Not enough, since nothing showed the open bug. Replaced as follows |

## The low rate after an outage

Only 1 of 23 other traces of that seed's federation fell below 0.7 of the baseline. Without faults, its rate rises from about 22 updates/s to 28 within half a minute, so the baseline of rounds 6 to 15
is usually too low to show a drop. With a baseline of rounds 16 to 35, the first 10 periods after an outage had 0.73 to 1.02, and 4 of 9 traces were below 0.85. Without the outage, six had 0.99 to 1.26.
The expected failure now tries up to 16 traces against 0.85, and matches only that message. The cause is still unknown.
