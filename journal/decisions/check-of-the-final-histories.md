# Check of the final histories

A model that had not written the code recorded clients' requests and replies on real processes under faults, and checked the record against the promises.
It found three bugs, all fixed since. No run lost a saved round, except those that `padsum recover` gave up, and none showed a wrong sum, a repeated pad or a leak.

The runs shared six cores with other tests. Unless stated, they had 18 hospitals, three coordinators and 4,096 parameters.
With simulated power failures, only synced copies count towards a majority. The checker now also hashes each copy that it counts between faults.

## Runs

| Commit | Seed | Setup | Saved rounds | Faults | Result |
|---|---|---|---|---|---|
| 6c57ea5d | 9301 | Faults drawn from all kinds, with power failures and slow links | 607 | 35 | Passed, but a gap of 28 s led to bug 2 |
| 6c57ea5d | 9302 | Read faults during a catch-up; broken sessions | 339 | 13 | Failed: bug 1 |
| 6c57ea5d | 9312 | `member add` during read faults | 138 | 3 | Failed: bug 2 |
| 6c57ea5d | 9303 | Upgrade from 0.5.0 through the commit of cluster version 2 | 286 | 28 | Failed: bug 3, in a key server of 0.5.0 |
| 6c57ea5d | 9316 | Kills at a new directory; unreadable single files | 533 | 10 | Passed; the third replica caught up too soon for bug 1 |
| 6c57ea5d | 9317 | The same kills with a slow third replica; SIGTERM to a key server | 244 | 10 | Failed: bugs 1 and 3 |
| 0e088176 | 9304 | Five coordinators, six hubs, two aggregators, only private jobs | 79 | 31 | Passed |
| 0e088176 | 9318 | Read faults during a catch-up; kills at a new directory | 381 | 10 | Passed; those kills cost their rounds, so they did not test bug 1 |
| 0e088176 | 9305 | Standard-only key servers, prunes and power failures | 271 | 23 | Passed |
| 6c55a3e4 | 9308 | 40 hospitals, without power failures | 102 | 13 | Passed |
| 6c55a3e4 | 9319 | The triggers of all three bugs | 530 | 13 | Passed |
| 6c55a3e4 | 9303 | The upgrade again | 236 | 28 | Failed only by bug 3, again in the process of 0.5.0 |
| 6c55a3e4 | 9311 | As 9301 | 655 | 36 | Passed |

No failure was the checker's, and it detected all 33 errors that were planted in the second upgrade's record. Both upgrades had gaps of up to 35 s while upgraded hospitals used key servers of 0.5.0, which fits that known issue.
The run of 40 took 45 s to recover once all key servers and 27 hospitals had restarted together. Its cores were overloaded; no other cause was sought.

## Bugs

| Bug | Before | Without the trigger | After |
|---|---|---|---|
| 1. [A directory stayed unsynced](../bugs/killed-process-left-a-directory-unsynced.md) | Two rounds were published with one durable copy: one by chance, one in four aimed kills | No other run showed it | 92416961: in four of four kills, the restarted replica's copy was durable and completed the majority |
| 2. [An enrolment waited for the leader's reads](../bugs/enrolment-waited-for-the-leaders-reads.md) | No round for 55 s, until the errors ended; 43 s with hung reads | 0.7 s | 985a2786: at most 2 s, six times |
| 3. [A key server's drain was cut](../bugs/key-server-drain-cut-by-the-exit-timer.md) | Exit code 1 after 8 s, three of three times | Exit code 0 after 3 s | eb6b35c6: exit code 0 three times, twice after 16 s |

A reading of the three fixes found no error. An upgrade can still meet bug 3 once per key server, because it stops a process of 0.5.0.

## Recent blobs from memory (e42d33b6, 4d3389bd)

One follower lagged, the other was killed, and then the leader's files failed.

| The leader's fault | Result |
|---|---|
| All reads hang or fail | A new round within 2 s. The follower had every missing aggregate on its disk by then |
| Single recent files are unreadable | The same, and the scrubber replaced them, in up to 11 s |
| The files are damaged or deleted, or unreadable and older than the memory | Rounds waited for the killed follower. All three copies were intact 2 s after its start |

No replica counted as holding a blob that its disk lacked. By the code, a file that memory stands in for is repaired only at the scrubber's next pass, which takes longer on a long log.

## Broken sessions (3e75e673)

The leader's connections were reset repeatedly, or refused for all or half of the hospitals. Each of four times, a new round was saved within 2.5 s.

## Not tried

- 150,000 parameters, the graph scheme, lying nodes and memory snapshots.
- A real loss from bug 1, which also needs a power failure within seconds, and another disk's loss.
- `Witnesses.load_work_roster` during read faults. It still reads only the own disk.
- A drain that reaches its 60 s, and the peers' search for a roster in a long log.
