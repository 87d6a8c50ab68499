# Check of sixteen earlier fixes

A model that had not written them ran the fixes that had no independent test, on real processes with 11 to 14 hospitals and four overloaded cores. It found no bug. Each row is one run.

| Commit | Run | Result |
|---|---|---|
| 9c79344d | Two graph jobs on a trunk of standard-only key servers, one with gaps in its cohort. A hospital, the leader and the key server were killed. Again with most nodes on 0.5.0, and a leader of each release | Rounds went on while a cohort had 11 hospitals. `verify` found no violation |
| 14df7cec | One site, and then two, could not write for 15 s | Healthy 20 s later, without call turns |
| 007ee7ec | The leader's reads took 300 ms, failed, or hung; SIGTERM during the first and the last | Each status came within 6 s. The exit codes were 0, and 1 after 9 s |
| af395a7e | The hospitals' proxy refused the leader and one follower, three times; once that follower had just restarted | One handover each, to the third |
| 309a25f1 | One encoder, in a job from before the commit of cluster version 2 and one after it. Both awaited key | Both finished, and no round was abandoned. Which job released the statistic was checked only for the later one |
| 42acdcb3 | A restore that lost the job of a second backbone | `recover` warned of the statistic |
| 956e38c1 | Six jobs with nine evaluations each, and a failover | One rejected its last version by the new rule. Each best model equalled that of its round, and a hospital's |
| 77cc7b19 | A private plug-in that left its parameters unchanged in calls 2 to 5, and then a job in which it never changed them | The first finished, and the second paused |
| 55e5e186 | That second job started from a model whose option named a script | The script did not run, and the numeric option was inherited |
| 10ca176a | A Flower server that writes temporary files and archives, and stops unless its loss falls by 1% | A hospital got all six rates, and no file changed |
| e34cf9b8 | 459 rows with pairs of nine spellings of an ID, imported by 0.5.0 and then by this release | Each earlier hash is the row's hash or an alias |
| e734bb39, a054ace3, b9b7fb05 | 14 tables, 11 of them with 0.5.0 too, and `predict` on three imports | As the journal describes them. Beside `covid`, a normal image is missing for `non_covid` |
| a043a2b9 | Read only | No daemon of the runs whose logs were searched logged that error, which is rare anyway |
| 85619951 | Read only | The reproduction of a late job's handover missed its own timing on these cores |

## A backup that ends with a closed round

The reproduction of `verify`'s false violation after a restore often failed to make such a backup. That is no bug of padsum, and has two causes:

- A backup ends at the last entry that closes no round. So it has a closed round only between the saves of two overlapping ones. On a busy machine, 7 of 12 backups did.
- The script compared counts of the entries' type names. The second segment's header, from about round 250 on, holds a `RoundSaved` twice, so none of 8 later backups matched.

The first guess was that a round is closed too briefly. Suspending the hospitals after any `RoundClosed` gave few such backups, and a suspension of several seconds abandons the round.
The changed script compares round IDs, and suspends the hospitals only in that state, while the command takes its position. With unchanged checks, 0.5.0 shows the violation and this release does not.
