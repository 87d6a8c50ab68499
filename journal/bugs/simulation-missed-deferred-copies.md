# The simulation could not see a replica without its aggregates

**Found** by a design review, by a model.

**Symptom.** Thousands of seeds passed on a release that [lost rounds after a resizing](resizing-left-rounds-on-too-few-disks.md), and whose [replicas voted without blobs](replica-voted-without-its-blobs.md).

**Cause.** No seed reached the 8,192 entries from which a copy was deferred, bulk writes were atomic, and the number of replicas was fixed. The copies of an aggregate were counted only at its commit and at the end.

**Fix.** In every seed, `durability.py` checks after each step that has written to a replica's disk or changed its state. A saved, unpruned aggregate must be on a majority, counting the disks that a fault has emptied,
rolled back or damaged, and on each voter that has committed it. An interrupted bulk write leaves each new file absent, torn or whole. `--replicas` adds new and slow disks,
disks in the middle of a deferred copy, and a change between three and five replicas.

**On the code of 0.5.0,** with segments of 2 entries, deferral from 3 on, and only copies that it had deferred itself:

| Faults | Check | Seeds with a violation |
|---|---|---|
| All of `--replicas` | Both | 37 of 60, each first as a vote without an aggregate |
| The same | The majority alone | 2 of 60, both in a growth: on two disks of five |
| A change as soon as new disks vote | The majority alone | 4 of 60: three growths, and a shrinking that left one disk of three |

**What failed.** The first version found no missing majority in 24 seeds: the deferred copy took one reply, and ended before any change. It needed small replies, slow disks, and an operator who resizes at the first vote.
One violation on the new code came from the fault itself, which had overwritten an unfinished deferred range with a shorter one.

**Tests.** `tests/simulation/test_replica_changes.py`, which also plants an early vote and an unverified file.
