# Deterministic simulation

## Problem

Cluster runs inject a few faults per minute, and cannot be replayed. The faults that matter here need two or three events
in one order, within milliseconds of one step of a round.

## Options

| Option | For | Against |
|---|---|---|
| Drive the sans-IO state machines, with a modelled log | small, fast | the replication code and the daemons' glue, where the concurrency is, would not run |
| Two tiers: many seeds on a modelled log, few on the real one | speed | a second implementation of the replica's interface |
| Run the daemons unchanged on a virtual-time event loop | tests what ships | estimated 1.2 CPU-s per seed, mostly polling |

The third was chosen, and only it was built. Each process is its own `AbstractEventLoop`, and one heap orders all callbacks.
A pause defers a process's callbacks. A crash drops them, and cuts the process off from disk, network and etcd before its
tasks are unwound; otherwise `finally` blocks would do clean-up that a killed process cannot.

The estimate was too pessimistic: a seed costs about 0.33 CPU-s, for 11 virtual seconds. With the product's polling intervals
and 40 s of faults it costs 1.7 CPU-s. The profile is flat; the largest part, about a quarter, is the replicas' reports.

Sources of nondeterminism that had to be removed: sets of tasks and of `asyncio.Timeout` objects iterate in address order;
`secrets`, `os.urandom` and `random`; the wall clock; and the CPU time and run delay from which a replica infers load.
A test compares the digest of all frames across processes, hash seeds and orders of execution.

TLS cannot reorder or repeat frames. The simulation does it anyway, to check safety, and resets those connections when the
fault ends. Without the reset, a reordered `Status` would stay the leader's last word from that hospital.

## Faults found in the product

1. **No round after a recovery with witnesses.** Such a recovery skips 100,000 round IDs. If the log had an active round,
   its end told the hospitals that round's ID, while the leader counted as live only those that reported the skipped one.
   Every hospital that had connected by then stayed "not reporting" for good, and no round opened. Replication's own tests
   have no hospitals, so they could not see it. The leader now sends a `Welcome` after such a round. It is kept as a planted bug.
2. **A hospital left out of every sparse graph.** A hospital whose peers drew all its edges got no pads, took that for
   "no link has key", declined, and was suspended for a doubling time. With equal stocks the planner repeats the
   orientation, so it never took part. No fault was needed. An empty result is now an error only if pads were requested.
3. **A replica stalled for 60 s after a peer's power loss.** Transfers were aborted only when the peer counted as failed.
   A machine that restarts within the 2 s failure timeout never does, and a call in flight on the half-open connection
   waited for the transfer timeout. The replica stayed out of etcd for that long, so the cluster had no spare voter.
   A new incarnation in a peer's report now aborts the transfers to it.
4. **A second recovery repeated the first one's term and round IDs.** A and B recover with witnesses and open round 100,003.
   A stops, B returns with a disk from before, and C is stale. No hospital held a newer entry, so B and C recovered from
   the same log and made the same jump. The hospitals waited for the outcome of round 100,003 and never trained again.
   One seed in 11,000 reached this. Options:
   - Let a hospital give up on a round that the leader does not know. That ends the wait, but IDs still repeat.
   - Scale the jump by the generation number. That number repeats too if C has made no promise.
   - Add a random amount to the jump. The second could then be the lower one, and hospitals refuse lower IDs.
   - Chosen: `Welcome` carries the signed `LogRecovered` entry, and the hospital stores it as its witness. The second
     recovery then waits for A. The entry is withheld while a round is active, because it would displace that round's
     `RoundClosed` entry, on which the witness argument rests. The sequence is now a test.

Faults 1 and 2 failed 39 of the first 1,200 seeds (37 and 2, by their messages; five were replayed). Fault 3 passed, because the progress timeout
was then 150 s. It showed in the list of the slowest recoveries, eight of which took 55 to 61 s against a median of 3 s.
The timeout is now 45 s, counted from the end of a link's quarantine if there is one.

All four stop or delay rounds. None leaks an update or loses a saved round.
5. **Leaders that lasted one second each, for ever.** One seed in 40,000 (136286, at `bc7c639`). A leader died just after committing
   the exclusion of a replica. That replica returned, and two others missed the installation of the next generation. The election
   counts voters by the entries known to be committed, so the excluded replica voted; the first commit counts the inherited entry
   too, so it needed one of the other two. Their joins waited for that commit. Each term ended after a second, and the next election
   succeeded at once, so no new generation began. No data was at risk. Options:
   - Let the election count uncommitted exclusions. But a withdrawn exclusion would then block an election that is safe.
   - Replace a generation whose leaders commit nothing. That needs promises in the few milliseconds between two terms.
   - Start the first commit only once a majority of its voters has joined (chosen). A scripted sequence with three coordinators
     stalls without it.

## Faults in the simulation

- The first 100 seeds all passed, and hardly reached a recovery with witnesses. Independent crashes rarely keep one
  coordinator away while another restarts. The compound fault `majority_crash` does, and exposed fault 1 at once.
- The planted bug "a restarted replica trusts its disk" survived 150 seeds. The loss needs a stale replica too, so
  `stale_majority` was added. Then the loss showed only as missing progress, since the hospitals refuse the older version,
  and the durability check ran after progress. The checker now also compares each `Welcome` with the rounds saved up to that term.
- One long seed ended a coordinator with an `IndexError`: a campaign of an old generation had initialized the new
  generation's etcd. That was the model's fault. Its client outlived its member, whereas the product closes the client.
- One seed reported a P1 violation that was none. A hospital responded, masked a late upload, and resent the response; the
  checker took the most recently consumed pads for the response's. It now collects all fetched pads that a round consumed.
  A review found that this correction was less strict: it ignored any other pad that the response consumed, and a planted
  reuse of an earlier round's key passed. The pads of one call must now share a round and a direction.
- One seed in 20,000 (117592, at `bc7c639`) reported a P3 violation that was none. A leader was paused while it awaited the reply
  to its commit of a saved round, and its successor published that entry. On waking it welcomed hospitals with the previous
  version, and they kept theirs. The checker required every round of a leader's own term, although the leader cannot know the
  outcome of that one commit. It now exempts the round that this process has closed and has not yet shown as ended. A planted bug
  covers the other rounds of the term.

## Planted bugs

Each is an edit of the source of one to three functions (`tests/simulation/test_planted_bugs.py`), run with the kinds of
fault that can expose it. The hardest need 15 to 20 seeds; the others 1 to 4.

| Promise | Bug |
|---|---|
| P1 | pads zeroed before masking; an update kept after masking; a response without a missing pad |
| P2 | no expiry check after the arithmetic; pads kept after an abandoned round; a response that also consumes a used key |
| P3 | a commit that does not wait for the acknowledgements; a restarted replica that trusts its disk; a `Welcome` without the rounds of its own term |
| P4 | the first version after a restart is shown; a version confirmed without a fence |
| P5 | a field too small for the sum, which the checksum cannot see |
| P6 | the minimum list size is off by one |
| P7 | local randomness in place of missing key; one skip beyond the limit |
| progress | fault 1 |

## Slower polling hid a lost forced recovery

The simulation lengthened three intervals (beacon check, dial retry, hospital heartbeat) to save CPU time. That no longer
saved any: 0.66 CPU-seconds per seed with them and 0.56 without, over 40 seeds. Without them, the scripted forced recovery
made no progress in 14 of 20 seeds. The election timeout (8 s) had expired during the wait for the operator, and only a poll
during the installation reset it. The proposer has nothing to copy, so its write could end before such a poll. It then
replaced its forced generation with an unforced proposal, and all replicas waited again. An installation now resets that
timeout: 0 of 20 seeds fail, and `test_machine.py` has the sequence.

## Not covered

Raft itself, fsync, TLS, the key servers' code, training, corruption of files in place, the addition or removal of members,
lying nodes, and the longer failure timeouts under CPU load. A forced recovery runs only in scripted sequences, because it
gives up P3 by design.

## Runs

On 10 cores of a loaded AMD EPYC, at about 1,100 seeds per minute:

| Code | Seeds | Failures |
|---|---|---|
| Faults 1 to 3 fixed | 700, with `--long` | 0 |
| Faults 1 to 3 fixed | 11,000, then stopped | fault 4, and the checker's false report |
| All four fixed | 15,000, then interrupted | 0 |
| `b099d63`, on 16 cores | 20,000: 53,427 saved rounds in 63 virtual hours, 1,189 recoveries by witnesses | 0 |
| `116efee`, with the stricter check of consumed pads | 20,000 new ones, 20,000 to 39,999 | 0 |
| `bc7c639` | 40,000 new ones, 100,000 to 139,999 | fault 5, and a false report of the checker |
| `b5dcd01`, with the corrected checker | 24,000 new ones, 200,000 to 223,999 | 0 |

## Two of the fresh seeds of 0.3.0

- **701515 crashed a coordinator.** A leader with a full and slow disk had acknowledged less than its own head, and had no record
  left to write. It then sent itself the empty append that tells a follower to catch up, and it is not among its own peers.
- **711118 was a false alarm.** The progress timeout is documented to start after the last quarantine, but it was computed when the
  faults ended. A round that was still open then put a link into quarantine for 60 s. With 12 hospitals, all of them needed and a complete graph,
  rounds resumed after 62 s. The timeout is now computed at each check.

## Real jobs, ledgers and consent

The simulation ran none of the privacy accounting. `--learning` now runs it, beside the tiny model rather than instead of it: a seed takes about 4 CPU-seconds,
and the tiny model's recorded history is what checks the final model against every saved round.

The checker takes a cost from the weight and noise that reach the quantizer, since a check that reads the ledger cannot find an undercount.
264 seeds passed, with 29 forced recoveries, and four planted bugs are found. The mode also found that checksummed files encoded a log entry again, so that a
restarted hospital would have vetoed an intact log.

- A seed saves only about eight rounds, so a lifetime epsilon of 14 was never reached, and a planted bug in the admission passed. The limit is now 9.5, which refuses the second job.
- Consent was first checked when an update was encoded. That precedes the last reading of the decisions, so it is now checked when the upload is sent.
- A hospital's bundle never goes back in time here. With an old bundle and lying coordinators, no code can keep the budget.
