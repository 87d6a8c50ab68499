# Check of the witness limits

An independent check by a model of six fixes, of the proofs in ddf0f7c1, and of changed tests. Each case ran once, on eight shared cores.

## The limits

| The present participants | Verdict |
|---|---|
| Have old disks | **A limit.** Every present node is as after a power failure at the time of the snapshots, and a restart of all must need no help |
| Have empty disks | **A limit,** by the same argument, if all hospitals are present. With some absent, it rests on the quorum of *N* − *k* + 1, which is a choice of this release: the coordinators could await more hospitals in place of the empty ones |
| Hold no pads, and were cut off or crashed after their upload | **No limit, but [a known issue](../bugs/save-awaits-too-few-witnesses.md).** Any *k* members that have stored the close would stop the second history, whether listed or not. A save that awaits them costs no round while *k* hospitals are connected, and with fewer no further round can run |

## Recorded histories

Each had 18 hospitals and prunes. P1 to P7 held in all three.

| Seed | Code | Options | Saved rounds, faults | Result |
|---|---|---|---|---|
| 71 | 848c7aff | Power failures | 251, 27 | The checker failed it for two rounds of the feature statistic. The second was a repeat: the list and all 18 decoded uploads were equal. The checker predates repeats |
| 72 | 848c7aff | 4 hubs, standard key calls, 4 KB/s | 118, 22 | The checker failed it, since the unpaced job saved nothing for 236 s. Apart from the faults, it waited for key that late paced jobs took, as [the rules](../../docs/rounds.md) say |
| 72 | 007ee7ec | The same with 24 KB/s, and 215 s of faults instead of 300 | 254, 33 | Passed. No job waited for over 39 s |

In the second, no round was saved for 34 s during a shrink, and the status then said that a key server "cannot supply the rounds within its limits". That [did not repeat](two-delays-without-a-bug.md).

## Fixes

| Commit | Trial | Result |
|---|---|---|
| 8494227f | Only the state file hung, at two of five hubs, with four jobs | Each of ten lost rounds ended 8.7 to 11.7 s after its close, and the hubs were named. Rounds resumed with the disks. Another job's response starts its own 5 s, which count for all rounds |
| 020e82cc | The histories with hubs, and a scripted round | The known issue above |
| f062d264 | Unsynced writes dropped after each of two `member add` | Two members |
| 7a9812bb, 7b26090f | Lost updates of a running job, of a queued one that was updated twice, and of one that was then stopped. All hospitals restarted before the recovery, and all nodes after it | Each command had the last epsilon. With one hospital left, each was named as a claim |
| 291a07c7 | A slow mock log | [Each status began the read anew](../bugs/status-restarted-a-slow-read-forever.md). Fixed |
| af395a7e | Read only | No fault found. The best peer is never rejected; if it is no candidate, the leader stays |

Left as they are:

- The note on unconfirmed updates names only the lowest claim, so a false one hides a real one that few hospitals know. Reports of different revisions do not add up, even with one epsilon.
- While the two hubs hung, no job saved a round for 65 s, and three of four statuses were degraded instead of critical, because one job was retrying those hubs. Such hubs are [now named and left out](../bugs/hung-site-disk-was-not-named.md).

## Changed tests

These verdicts are from reading.

| Commit | Verdict |
|---|---|
| 020e82cc | Stricter: all participants instead of `min_participants`, and more than that many |
| 6bd4ff4f with 94f9cf14 | The old assertion was wrong. The new one permits one more thing: that refusal, from 23 s after the plan's acceptance on. It uses the default timeout of 25 s less 2 s, not the plan's own |
| b9b7fb05 | As strict: it only adds cases |
| 55e5e186 | The same assertion. Its value `.` became `a`, since paths are no longer inherited, and a new test covers those |
| a054ace3 | The same assertions on other cells. The former cells are now refused on purpose, which a new test asserts |
| 0c7c1a1a, 50e79a77 | They change no test |
| e26c669c | The old tests raced. The new one is stricter: the old term ends within 0.1 s and stays ended, and all five rounds follow the handover |
| 882d5d27 | The same limit, and a slightly lower median. But the model that had failed now passes, with 0.803. Neither version notices a continuation that has learned nothing, since initial models have 0.80 to 0.88 |
| c41853c0 | The old expectation of 0 was the bug. The new one is stricter, since it tells the site's limit from the offer's budget |
