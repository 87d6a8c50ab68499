# Rules, an example, and the proofs on their own pages

## Problem

`docs/replication.md` had grown from 3,067 words in 0.4.0 to 4,455, and `docs/privacy.md` from 1,548 to 5,056. Each fix had added a sentence or a table row where it was made.
An operator who looked up a waiting message, and a reviewer who checked a proof, had to read the same page, and neither page said first what the system does.

## Options

| Option | Result |
|---|---|
| Keep one page, and add an example | Tried first. Both pages got longer, and the example came after 2,000 words |
| Shorten the proofs | Rejected. They are 1,400 and 3,100 words, and every step has been [checked](proof-check.md) as written |
| Move the proofs to the journal | Rejected. They must follow the code, and the journal keeps the figures of its time |
| Split by reader | Chosen. The page that others link to has numbered rules, one example and the operator's tables. The proofs moved unchanged to `replication-proofs.md` and `privacy-proofs.md`, and the files to `storage.md` |

`replication.md` now has 1,700 words, `privacy.md` 2,200, and `rounds.md`, which has no proof, 970 instead of 1,250. All pages of replication together are 14% shorter. Those of privacy are not: it is mostly proof.

A constant stays in the manual if a user can observe it or must plan for it. The comparison with the code found stale figures: the log's format version (3 instead of 4), and the largest messages
of coordinators and operators (1 GiB instead of 3 and 2).

## Details that left the manual

They held when they were removed. The named modules have the current values.

| Module | Detail |
|---|---|
| `replication/machine/leader.py` | Concurrent entries share the write and the etcd transaction, and batches overlap. Entries keep their order only within a job. The leader's own disk may lag by 64 entries or 64 MB. It resigns if too many replicas refuse an entry ten times. It replaces a withdrawn entry with a `TermStarted` as soon as it can |
| `replication/etcd/` | etcd's leadership follows the coordinator's, so each step of a commit costs one round trip. A peer relays the transaction if the leader's member does not answer. Peers with host names are dialed through a relay process, which caches lookups and skips dead addresses; slow lookups delay a join by up to 30 s. etcd 3.4 runs, but is unsupported; the flags of 3.6 and 3.7 were checked against their source |
| `replication/peers.py` | The failure timeout is three times the longest recent stall of the event loop, or 1 s per 3 MB of the largest recent blob. A refused port counts only if no later report shows that the leader runs. A transfer also fails if its source cannot read for 45 s, or for 5 s on a stalled disk. A replica fetches unasked what the leader's reports have shown for a failure timeout |
| `coordinator/replica.py` | A stopping leader tries each follower, and ends its rounds even if none takes over. A stopping coordinator waits up to 10 s while only its etcd member answers clients. `route` starts no handover while hospitals connect |
| `replication/backfill.py`, `coordinator/job_index.py` | A joiner takes whole segments from a follower if it can, and checks every checksum and the hash chain, and for later entries the log's rules. It takes a peer's `jobs.json` if its own is over 32,768 entries behind. If no coordinator has one, as after an upgrade, the first job list or prune reads the whole log |
| `replication/store.py`, `scrubber.py`, `reading.py` | A start syncs the last segment and reads it past the page cache. A damaged header is computed from the previous segment. Single frames come from a peer's shorter or damaged copy, also before a promise. Repeated write failures delay the probe by up to 30 s. The reserve also covers a write that has just failed. A read goes to a peer after a quarter of the failure timeout, and replicas that catch up avoid a source whose read lasts a whole one |
| `coordinator/retention.py` | The leader tries to archive a lost model again every 5 minutes, and commits a prune that ran ahead even if the command has given up |
| Measured | With key devices and no spare hospital, a leader's hung disk lowered unpaced rounds briefly to two thirds of their rate, because the failover destroys the buffered key |
| `learning/privacy/budget.py` | Jobs with privacy have no minimum difference between cohorts: a site's refusal or outage makes the same difference, and coordinators choose each round's list anyway. The leader's claims about the current job count only up to its signed budget |
| `scheduling/spreading.py` | Rounds that are due together open at 400 contributors and holders per second, or faster if they would need more than 70% of their intervals |
| `scheduling/allocator.py` | A job's deadline is the start of its interval's last quarter, and then its end. If a job within its share misses an interval for lack of key, larger ones that took key meanwhile count as above theirs for ten of its intervals. Towards later jobs within their share, a due job reserves its whole round; towards those that share by weight, a part that grows as they take key. A large round starts to accumulate in the previous interval, in up to half of each pool. Lower priorities that get under a twentieth of the rate may borrow what a paced round does not need before its last quarter |
| `scheduling/failures.py`, `planner.py` | A paced round's spares cover a failed holder even after a quiet time, and one holder in eight if it could hardly be repeated. Those margins end where its key takes 90% and 70% of its interval. Above 70% of the rate, paced rounds skip slow links. A round awaits failed links or late stock reports if it is under 95% of its responsive members and of the last round's size |
| `scheduling/stock.py`, `protocol/leader/sessions.py` | Hospitals report their stock every 0.8 s, and every 0.4 s while a job waits for key; paced rounds and large rosters lengthen that. The leader subtracts a round's pads from a member's reports until one names the round as drawn |
| `scheduling/overlap.py` | Hospitals train right after their upload, or before it if training fills half of the period. A sum is decoded with its own plan's step |
| `protocol/leader/timing.py` | If full links hold less than a round, a quarter of the key's lifetime also caps `timeout_s`. Where lifetimes differ, the interval respects the shortest one that `timeout_s` leaves usable, and the other limits use the one that `min_participants` sites have on most of their links |
