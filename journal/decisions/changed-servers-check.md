# Independent check of changed servers and authorities

A model that had written none of the code repeated the growth, the move, the rotation and the shrinking with faults, by the commands of the manual, and read the argument for two old disks.
It looked for a lost saved round, a lowered ledger, and a revoked key or former authority that is accepted.

## Runs

A one-off script ran real processes on one shared 32-core machine: 13 hospitals, and a round every 0.3 s. The authority had its own directory. Each seed took these steps, and drew their victims and times.

| Step | Faults |
|---|---|
| Revoke an operator, and grow | Each command is killed within 0.6 s of its first write, and repeated. One coordinator crashes with the growth's command, and one while 3 and 4 join |
| Two old disks alone | They date from when the third was excluded. The other three are dead or paused; in one seed also all hospitals and the key server |
| Move the key server | A killed command and a crash. The former machine returns with an old disk |
| Rotate | A killed command, two coordinators down, and a hospital with a disk from before everything |
| Two old disks beside a leader | From before the growth and the rotation: the whole bundle, or only `data/` |
| Shrink | One or two killed commands and a crash. Then an old disk of five starts with both retired machines, while the other two are paused |

The three steps after the growth came in random order. Two threads recorded every saved round that a leader listed, and each hospital's lifetime epsilon. After each step the log had to have all of those rounds,
every hospital had to take part, the coordinators had to refuse the revoked operator, and every server a new certificate of the former authority and that of a retired coordinator.

| Seed | Saved rounds | Result |
|---|---|---|
| 1 to 4, before the fix below | 251, 215, 225, 202 | No loss, no lowered ledger, nothing accepted; `padsum verify` finds no violation in a backup and two sites' records |
| 5, after it | 195 | The same |

A further run lost `authority/` after a growth, a move and a rotation, and replaced it from the federation file of three coordinators. All nodes adopted it. Two old disks, a renewal, a new hospital, a shrinking, a growth and a rotation followed. All 87 rounds stayed, and the former authority was refused.

Two mistakes of the checker:

- Seed 1 took any reply to a revoked operator for acceptance, so it does not count for that point. That reply is the refusal; other revoked keys fail in the handshake.
- A site's epsilon fell by up to 0.003 at a clean stop. That releases the reservation for the next uploads, as documented. It never fell at a crash, nor after an old disk had caught up.

## Find: hospitals that were down verified two old disks

The argument said that the hospitals reveal a growth unless all of those that verify the log have old disks. But only `min_participants` of them verify it, and a hospital that has been down since before the growth has a current disk without its roster.

With 22 hospitals and `min_participants = 10`, ten were down during the growth. Coordinators 0 and 1 then got old disks, and those ten returned, while the other coordinators, hospitals and one of two key servers were paused.
The old disks elected a leader, saved rounds and committed a `job pause`. After the pause of the others had ended, both logs had work that the other lacked, and the proposed `padsum recover` would have kept the old disks' log.
Only two of five disks had lost writes, so this broke the first promise of `docs/replication.md`. The search has no witness that misses a roster, and the fault runs above had too few hospitals for rounds without the others.

| Option | Cost |
|---|---|
| State it as a limit | Loses saved rounds within the promised faults |
| Two restarted voters wait for so many hospitals that one was in every round | Every federation of three pays, also one that never grows: all but `min_participants` - 1 hospitals, after each power failure without the third coordinator |
| **The joint entry waits until the hospitals without the roster are too few to verify a log** | Chosen. Only the growth waits, for 27 of 40 hospitals by default, and `padsum status` says so. Stock reports already carry the roster's version |

With the fix, the same run waited for one of the ten. That one later vetoed the old disks, and all 55 rounds stayed. `tests/replication/test_resizing.py` tests the wait, and fails without it.
Hospitals with old disks, and removed ones that still run with the earlier roster, can still verify an old log; the manual says so.

## Seen, and left

A retired coordinator or a moved key server that starts from an old disk was still running when the script ended it, after up to 11 s. The rounds went on without it.
