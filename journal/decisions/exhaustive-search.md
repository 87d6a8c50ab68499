# Exhaustive search of the replica machine

Random seeds had missed the interrupted recovery ([replica-machine](replica-machine.md)), which needs four faults in one order.
A separate specification in TLA+ would check a model, not the code, so the search runs the real `ReplicaMachine`. Machines are
interned and their transitions cached, which gives about 12,000 states per second and core. The store, the driver, etcd and the
witnesses are models.

## What fits

Reports between three replicas can interleave in too many ways for a whole recovery, so there are three orders. In the fixed one,
a delay is a fault: it holds one message, write or transaction until any later idle state, also past its sender's crash.

| Order | Faults | Start states | States | CPU-seconds |
|---|---|---|---|---|
| Fixed | any 1 | all 10 | 2,986,576 | 253 |
| Fixed | any 2 | healthy | 3,433,117 | 275 |
| Any order of writes, appends and transactions | 0 | all 10 | 105,328 | 13 |
| The same | any 1 | healthy | 626,791 | 45 |
| The same | any 1 | excluded replica | unfinished after 10 minutes | |
| Any order of all steps | 0 | leader crashed in a commit | 362,960 | 50 |
| The same | 0 | stale majority | unfinished after 10 minutes | |

A start state already contains up to three faults. Timers expire in the order of their durations when nothing else can happen,
and early only as a fault.

## Findings

| Finding | Kind |
|---|---|
| An admitted replica began to copy only at the next tick, as its report had not changed | Delay of 0.1 s; fixed |
| Two proposers preempted each other at the speed of the network while one did not hear the other | Livelock; they now wait 0.25 s |
| A leader without an etcd quorum never resigned | The model lacked the driver's check |
| An inherited entry looked like a fork without a recovery entry | The invariant must compare the ends of logs |

It found no safety bug in the new machine. It finds all seven planted ones, each within 4 s, the interrupted recovery with one etcd
fault. Each has a start state near it; from more distant ones, two faults took 18 s for one bug and over 45 s for another.

A wrong guess: asking for promises only once was the eighth bug, and was not found. With three replicas it is none, because the
proposer holds its own promise throughout, so any second one overlaps it. A scripted test covers five replicas.

The search does not cover the driver. The seeded simulation found a crash there in 4 of 1,000 seeds: a cancellation for an
operation that had ended between a resignation and the next poll.

Prunes happen below the machine, where a model would check only itself. `test_pruning_search.py` therefore searches two real stores. It found no bug, and finds the four planted losses of `test_retention.py`.

## The seeded simulation

It replaced 62 names and now replaces 9: the clock, signatures for speed, two observers of pads, three polling intervals and one
limit. Planted bugs wrap functions instead of editing their text, and the same seed must pass without the bug. A field that is too
small gave way to an overflow of the narrow field. The bug about unannounced round IDs lost its code, and an inherited round that
never ends took its place. The interrupted recovery is found by the sixth seed.

Rounds never overlapped and no field was narrow with the old settings: key limited the rounds, and syndromes cost more than they
save on 6 values. One fault now multiplies the key rate, and 40% of the striped seeds have 96 values.
