# The manual contradicted itself

**Found** by a model that listed the promises of 0.5.0 from its documents alone. Each of the 19 pairs was compared with today's code.

**Cause.** A rule was stated briefly on one page and with its conditions on another, and changes updated only one.

| One statement | The other | Outcome |
|---|---|---|
| Only `recover` gives up a saved round | A commit on one crashed disk can move to `replaced/` | **A limit remains.** It needs old disks at all other replicas, and no hospital with the entry. That disk then equals one with a proposal that was never committed, which must not stop the rounds. The replication page now lists it; nothing is deleted |
| Health tests move key less than 2⁻³⁰ | That is for 1 MB, and 64 times more with a device | The proof's assumption names both |
| Snapshots reuse a pad with key devices | Also with key servers | Already fixed: padsum's key servers remember their draws, and the README names standard-only ones |
| Beyond a minority, rounds resume from the newest disk | A majority of empty disks stops them | The README names that case |
| A lost round is repeated at once | Only the first is | Both hold for one loss. The pause after a lost repeat stays, since each attempt costs key and can cost privacy budget. The page on rounds names it |
| A count costs 0.68 | The lifetime budget of 23.8 allows 52 | It reserves 0.68 and spends 0.45 |
| `"vector"` protects a hospital's whole job | It reuses a statistic outside that guarantee | The job releases nothing else. Both pages say that the statistic keeps the guarantee of the job that has released it |
| The statistic is released once | Once per backbone, and liars can get other cohorts' sums | The README had the backbone, and now has the liars |
| Round IDs are unique | One can repeat after a recovery | With half of the clocks wrong, [no rule can exceed](second-recovery-ranked-below-the-first.md) an unknown ID, which is **a limit**. A random jump could still avoid the repeat, which is therefore [a known issue](../decisions/check-of-strict-tests-and-key-replies.md) |
| The longest pause is 2.4 s | A failover can take 6 s | The first is a measurement. The README gives the other case beside it |
| A site gets every last model | Only of 32 jobs, and none without approval | Already fixed from cluster version 2 on, and the approval is named |
| Each change is signed and approved | The schedule is neither | The schedule is no part of the signed settings, and both pages say so |
| Repeat an interrupted command | Not `rotate` or `job start` | The promise holds. `job start` was already fixed. On a real cluster, a rotation that had not been published was repeated, and every node took the second. The advice to publish was the wrong one: before the commit it rotates nothing |
| A site with weaker limits finishes its job | The upgrade stops the job | No job can go on: this concerns only bundles from before the limits file, whose job the upgrade stops. The page now says what the code does, which is to await an approval |
| Each Flower `fit` has its own process | An object is reused | The changelog names apps and `client_fn` |
| Up to 128 jobs | Up to 960 | The changelog says that it is the default |
| Restore only after the loss of a majority | Also after a thief has added coordinators | The steps name both, and that the second needs every coordinator. On a real cluster, a growth to five was undone so, with `padsum recover`, and a new job ran |
| A backup holds every model | Rounds can be pruned without one | It lacks only what was pruned before it could copy it |
| One page has all job keys | It lacked two | It now names all |

**Cost.** None; no code changed. The two trials ran once each, and are no part of the tests.
