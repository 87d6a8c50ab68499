# Hospitals veto a log and never approve one

With one coordinator absent and another restarted, release 0.2.0 asked the hospitals for their newest entries and went on
if none was missing. The proof assumed that at most T hospitals had old disks, while P3 allows any number. In 3 of 3 runs,
a lagging follower, a follower with an old disk and hospitals with old disks approved a log that lacked three published
rounds. The simulation had missed it because it rolled back at most seven hospitals, each to a time of its own. The search
had missed it because its witnesses knew every entry by construction: the model contained the assumption.

| Option | Verdict |
|---|---|
| Count only hospitals that have not restarted | Sound, but a power loss restarts them too. Under load, approval already failed in 8 of 9 trials, because a round was closed. |
| Delete the exclusion of voters as well | Simpler still, but with one coordinator gone for days, any restart would stop the rounds. That proof needs no hospital. |
| Wait for the absent replica, its replacement or `padsum recover` | **Chosen.** |

The search's witnesses now know nothing, and the simulation has a fault that rolls all hospitals back to one time. Both find
the approval when it is planted again.

## A forced recovery and P4

Adding `padsum recover` to both tools raised two more cases.

- *A fixed jump is not enough.* If every present disk has forgotten a recovery, a second one from the same log repeats its round
  IDs, terms and generation number. So does a backup that is 100,000 rounds old, which is a day at full speed. Nothing
  but a clock can bound what all disks have forgotten, so the jump now grows by 100 per second of the log's age. A wrong
  clock, or two forgotten recoveries within 1,000 s, still need one hospital that remembers. IDs from absolute time would cover the second case
  too, but would have eleven digits.
- *The absent replica is an old disk afterwards.* Its log can name voters that the recovery has reset. With one more old disk it is
  beyond the promised minority, and only a veto stops it. Both tools count it so.

With one fault of any kind after each step, the search visits 427,674 states from a forced recovery and 92,362 from the lost
round. 1,000 seeds of the simulation had 145 such faults and no violation.
