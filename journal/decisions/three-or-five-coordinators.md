# Three or five coordinators

## Problem

The number of coordinators was fixed at `padsum init`, and a new federation discards the history. Raft's answer, a joint configuration, assumes that disks keep what they have acknowledged. Here a minority may return with old disks,
and that minority grows with the change: one of three, two of five. Two old disks are a majority of the former three, and believe in three.

## Options

| Option | Outcome |
|---|---|
| Stop all, edit the bundles, restart | Jobs stop, and an old disk brings back its old bundle |
| A new generation with another member list | Pauses like a failover, and the list would have to be durable outside the log, with its own rules for old disks and backups |
| One entry, which all five must acknowledge | A recovery commits whatever the newest log holds, also an entry that one replica never stored. The search finds a lost commit (`change_in_one_entry`) |
| One replica at a time, through four | Twice the changes, and the tolerance still rises in one of them |
| **A joint entry by ordinary majorities, and a final one once all replicas of the new number have the joint one** | Chosen. A crash at any point leaves an ordinary log, and the next leader continues, because the goal is in the roster |

IDs are always 0 to N-1, so a configuration is a number, and the three are a subset of the five. Choosing which machines stay is a move. Shrinking does not wait for 3 and 4, so it also removes a dead one.

## Two old disks

The first argument was: two restarted replicas of three never pass the completeness test alone, and the third disk has the joint entry. That is wrong if the old disks are from a time when the third replica was excluded.
They then are all the voters, and nothing on them differs from an ordinary restart of both, which must work. No entry written later can help, since both have forgotten it.

| Remedy | Cost |
|---|---|
| Never recover two restarted voters without the third | With one dead machine, a power failure needs `padsum recover`, which ends every job |
| Rely on the hospitals' veto | Already there, but silent hospitals let the old log elect a leader, and an idle federation has no later entry to show |
| **Also wait for the hospitals that verify a log, and refuse if a roster since the log's has had five** | Chosen. No round is delayed, since rounds need those hospitals. A roster's commit now waits for them in this one state |

The first version compared only the latest roster's number with the log's. The search found the hole: the operator asks for three again while the two old disks run, and the numbers agree. So the roster keeps the history of numbers.

The second version assumed that every hospital has the roster. An [independent check](changed-servers-check.md) forked the log with hospitals that had been down since before it, so a growth now waits for most of them.

## Evidence

The search ran on the real machines, with five replicas, after any one fault at any step. Times are CPU-seconds on one core of a loaded 32-core machine.

| Start | Faults | States | Time |
|---|---|---|---|
| `growing`, with one version | all kinds, and `cancel` | 336,030 | 54 |
| `shrinking`, with one version | the same | 836,723 | 132 |
| `grown_after_exclusion` | crash, etcd, partition, timeout, force, cancel | 1,439,669 | 185 |
| `grown_with_slow_disk` | the same | 497,156 | 76 |
| `grown_with_empty_disks` | the same | 194,214 | 39 |
| `grown_without_witnesses` | the same | 1,425,763 | 194 |

Five planted bugs, each without one of the rules above, lose a commit in it.

A search of `growing` with two old disks found a stall. The disks of the leader and of one other were emptied before anyone else knew that the final entry was committed, and the recovery still asked for a complete log of three.
Once the joint entry is committed, every commit is on a majority of five, so that test is now skipped unless three can apply alone. The repeated search was stopped after seven minutes, unfinished and without a violation.
The rows for `grown_after_exclusion` and `grown_without_witnesses` are from before this change.

A one-off script then ran six cycles of growing and shrinking on a real cluster of 12 hospitals with a round every 0.5 s. It killed 8 of the 12 commands at a random time and repeated them.
It also crashed, paused or rolled back a coordinator during each change, and gave two of five old or empty disks. In three cycles, 0 and 1 started alone from when 2 was excluded, and formed no generation.
None of 558 saved rounds was lost, and `padsum verify` found no violation. With an almost empty log, five voted 4.3 s after the start of 3 and 4, and the shrinking command took 2.6 to 7.2 s.

Found on the way:

- The leader remembered that it had cleaned etcd for three replicas, and so skipped that after a growth and a shrinking in one term.
- `padsum verify` took one majority for all rounds, from whichever `node.toml` it read last. It now follows the log.
- A merge with an old copy of the authority kept only the coordinators that both rosters list, which would have dropped 3 and 4.
- A backup of five, restored on the remaining three, waits for `padsum recover`. Three restored disks of five cannot prove a log complete, so that stays.

## etcd

Its guide to runtime reconfiguration (etcd.io, v3.4 and current) says that a change needs a working majority, that members change one at a time, and that removing the leader is safe but costs an election.
padsum already joined every member as a learner. New is only that a replica joins once the log counts it, so an unstarted change never raises etcd's quorum, and that the leader removes the others afterwards.
`tests/replication/test_resizing.py` checks the latter on a real cluster with one of the two down. Safety does not rest on it: an etcd without a quorum only causes a new generation.
