# A needed site with a very slow disk stalls the rounds

**Open.** Found by [an independent check of the slow disks' fixes](../decisions/check-of-slow-disks-and-clients.md), by a model.

**How it showed.** 13 hospitals ran `graph` on buffered key with 2,000 parameters, at an interval of 3 s. Three had 3 s per fsync, so each round needed one of them. In 90 s, 0.5.0 saved 17 rounds and abandoned none.
This release saved one and abandoned six, which spent key and privacy budget. It resumed when the disks had recovered. Without the avoidance of slow disks, it saved none.

**Causes.**

1. The slow site's upload follows three fsyncs, so it missed the 8.75 s that uploads get. The timeout did not grow, because only the uploads of a job's largest round are measured, here the feature statistic's 16,384 values. 0.5.0 also lost each round once a needed site took 11 s per fsync.
2. By reading, a response awaits the fsync of its record, which the leader does not count as progress, and the entry's write, which counts for only 5 s.

| Attempt, each on top of the previous | Saved and abandoned |
|---|---|
| A smaller round that is lost for late uploads raises the timeout of its size | 0 and 8 in 150 s, nearly all after the list. With `striped` and one needed site at 11 s per fsync: 3 and 1 in 80 s, against 1 and 5 |
| The entry's write counts as progress for five times the record's fsync | 0 and 7 in 150 s |
| The record's fsync counts as progress too | 2 and 2 in 80 s |

Each is one run. None was kept: all three together fell far short of 0.5.0, the last delays the rounds that a hung disk loses, and no time was left for the simulation's seeds.
I first blamed the avoidance of slow disks, and then the grants' waits.

**Test.** `test_timeout_of_a_small_round_follows_needed_uploads_that_are_late` in `tests/protocol/test_slow_lines.py`, as an expected failure. It covers the first cause, and passes with the first attempt. The second has no test.
