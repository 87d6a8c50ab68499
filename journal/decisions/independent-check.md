# An independent check of the promises

`padsum verify` reads the nodes' own audit events, and the simulation models disks, etcd and key servers. A mistake that
the code and its events share passes both. So a model that had written none of the code listed the promises, recorded
what clients send and receive on real processes while nodes fail, and checked that record with scripts of its own. The
scripts patch private names and are not part of the project.

## Method

Each node ran under the benchmark harness inside a wrapper that recorded, on one clock:

- every frame at a hospital's connections, every pad as the key client returned it (ID, expiry, hash, first 48 bytes),
  every quantized update with its privacy cost, and every version that the hospital showed;
- the content of each file at the return of `fsync`, at hospitals and coordinators;
- an operator's status, model and aggregate replies from *every* coordinator four times a second, and `/metrics`.

The wrapper could stop a process at a named step, such as "before sending Publish" or "between the two expiry checks",
so that a kill, a pause or a disk rollback hit that step. The checker reads no audit event. From the product it takes
only the field's parameters and its symbol encoding.

## Promises and checks

| Promise | Source | Check on the record |
|---|---|---|
| P1: nobody sees an update | README | One plan and one list per round; one upload, signature and response per hospital; an update is masked once; a response follows more than (n + T) / 2 signatures that were really sent, and uses exactly the listed pads; T + 1 participants skip nothing |
| The upload is the documented polynomial plus pads | protocol | Recomputed from the pad bytes and the update, for the first position of a quarter of the uploads; symbols pass a chi-square test |
| No key or update in frames, logs, metrics or on disk | monitoring, architecture | 8-byte samples of every pad and update, searched at every offset, in text also as hex and base64 |
| P2: key is used once, before expiry, in its round | README, key-delivery | Each end gets and consumes a key once; no bytes appear under two IDs; a result leaves before its pads expire |
| P3: saved means on disk at a majority | README, replication | A majority's `fsync` returned before any hospital or operator saw the round; a majority has it intact at the end |
| P4: versions increase | README | Shown versions rise across restarts and follow their `fsync`; the model that a hospital reports never goes back |
| P5: the sum is exact | README | The published aggregate equals the sum of the recorded updates, and the field holds the worst case |
| P6: at least 10 hospitals | README | Every closed list, saved or not, has 10 + T hospitals that uploaded |
| P7: protection is never lowered | README, key-budget | Thresholds and skip limit in every plan; a pad has its share's entropy; no key is drawn during an outage, and status names the shortage |
| A new leader finishes a closed round without new key | protocol | Rounds closed in one term and saved in another |
| A deposed leader neither publishes nor answers | replication | One record per round; an export includes every round that any client had seen before the request |
| Holders fsync the list before they sign | replication | Order of `fsync` and Confirm |
| Damaged files are repaired; full disks stop rounds only without a majority | replication | Copies at the end; progress and status during each fault |
| Confirmed job and membership changes last | operations, replication | Status after a rollback |
| The ledger covers every upload, across restarts; epsilon <= 8 | training | The fsynced ledger against the summed costs of all of a hospital's processes; epsilon recomputed from the Gaussian profile |
| A device that repeats deliveries causes no reuse, also after a hospital's disk loss | key-delivery | Every key ID within every pad is consumed once per end, over all of a hospital's processes; the hospital rejoins afterwards |
| Sites without key do not stop the others | key-budget | Ten rounds within 30 s of a failover |
| A removed hospital is locked out | operations | Its certificate gets HTTP 401 on open and new connections, also after a key server's rollback; it receives no pad, plan or model |
| A backup is complete, and the next one repairs it | replication | It holds every round that any client had seen before the command, with the right digest |
| Rounds continue through renewed certificates, backups and rolling restarts | operations, replication | Each running server presents a new certificate; progress after each command |

Not checked here: lying coordinators, the size of the noise, the leakage estimates, access control, input handling and
speed, which have tests of their own; that a key server zeroes voided copies; and key age, which only the key server knows.

A second and a third model compared this list with the finished docs. P1 to P7 and every listed promise still stand there.
The third added the last five rows. These promises are missing from the list, and rest on the project's own tests: moved
coordinators; the refusal of unknown format versions; `lifetime_epsilon` over several jobs, and the ledger with
`coordinate_fraction` below 1; and the connectivity of a sparse graph, which `padsum verify` and the simulation check.

## Runs

Unless noted: 14 to 20 hospitals, 3 coordinators, 1,000 to 5,000 values, a round every 0.3 s with dropouts, on a shared
32-core machine at a load of 60 to 90. Each case ran with at least two seeds, except `training` and `restore`.

| Case | Faults |
|---|---|
| `hospitals` | 12 s pauses at nine steps with a 10 s key lifetime; old and empty disks at four steps; clocks off by 10 years; all disks full |
| `clone`, `takeover` | Second copies on other data directories, through a failover, and taking the session in turns |
| `leaders` | The leader killed, and paused and woken, at six steps; a rolled-back hospital that reaches only the deposed leader |
| `rollback` | Saved on A and B, A down, B old or empty, C stale, also without hospitals and just before Publish; a restart of every process; restarts with one replica gone |
| `upkeep` | The same order of events after a removal, a pause and a prune |
| `files`, `livewipe` | Flipped, truncated and deleted aggregates; damaged logs; one to three full disks; directories deleted under running coordinators |
| `keys` | All key servers restarted at three steps, one paused past the lifetime; outages of all links, six sites and half of the links |
| `budget` | A 100-round job with a hospital restart every 2.5 s (kept, old or empty disk) and leader kills |
| `random3`, `random5`, `graph`, `standard`, `training` | 16 overlapping, repeating faults; with 5 coordinators, the graph scheme, standard-only key servers, real X-rays |
| `full` | The same faults with 40 hospitals, 5 coordinators and 150,000 values |
| `repeat` | A device repeats `enc_keys`, `dec_keys` or both to six hospitals in turn, which restart on an empty, old or kept disk, or keep running (added for bc7c639, like the next two) |
| `deadsite` | All links of one or two of 14 sites have no key, and the leader is killed |
| `maintenance` | Renewal, three backups with damage between them, two rolling restarts, a removal, a key server's old disk, a failover |
| `restore` | All disks lost, an old backup, `padsum recover`; it loses rounds by design |

After the fixes below, the first 16 cases ran on commit fb9c88d: 1,959 saved rounds, 30,826 uploads,
468,496 keys, 2,714 timed faults and dropouts, and **no violation**. New leaders finished 23 closed rounds. The `budget`
job ended with a largest true epsilon of 7.28, against 7.73 in the status. The longest gap was 26 s, in `full`.
Four cases ran again on df9496f with a new seed and no violation; there `upkeep` showed the cluster waiting for A's removal.

A second script, which reads only audit events, updates and replica files, checked the history of 1,290 s on separate
machines (40 hospitals, 5 coordinators, power loss, commit 59b44e7): 711 saved rounds, all exact and at all five
replicas, 1,181,405 key uses, no violation.

The checker can fail: it reported each of eight falsified records, the rounds lost in `restore`, and two planted bugs.

## Findings

None broke P1 to P7.

1. **A confirmed removal of a hospital could be lost** (fixed). With A down, B on an old disk, C stale and no round since,
   the hospitals vouched for the old log, because they stored no entry of a roster change. The removed hospital was
   admitted again, and rounds stalled until `padsum member publish`. They now store that entry. A change that has reached
   no hospital yet can still be lost; closing that window would make every change wait for the hospitals.
2. **An operator's reads hid a lost log** (fixed). After the loss of all disks, status blamed the hospitals and
   `padsum recover` reported a complete log. Each export refreshed the time that the idle leader's comparison with the
   witnesses waited for, so a client that polled more often than every 2 s postponed it for ever.
3. **A hospital's full disk appeared as "training raised OSError"** (fixed). The status now names the cause.
4. **The privacy budget was promised too broadly** (documented). Coordinators can start jobs, so against lying ones the
   bound is `lifetime_epsilon`. A lost ledger forgets earlier jobs. A second copy has its own ledger: in `takeover`,
   22 uploads exceeded what the uploading copy had recorded. After a forced recovery the status omits the lost rounds.
5. **What `padsum verify` misses** (documented). With key servers that delivered only zeros and no file `fsync`, it
   reported no violation. The chi-square test passed too, because coded shares look uniform without any pad; the
   comparison of pad hashes caught it. Hospitals do not test the quality of key.

Seen, and left as they are:

- A hospital that is paused between its second expiry check and the socket sends that result after the pads' expiry.
  The pads were used in time, and no check can close this window.
- P4 holds for each running copy. A copy that wakes can show a version that the other has already passed.
- A replica that has not caught up answers a status request with its old counters, and says what it waits for.
- A wrong guess: an 18 s gap in `random3` looked like holders with full disks that never confirm. The frames showed two of
  only six holders dropped by the scenario, and three leader changes in that round.
- A false alarm: in one `full` run an 8-byte sample of an update, `3 0 -1 -1 -3 -1 -4 -1`, occurred in an aggregate, as the
  int16 values 3, -1, -3, -4, with other bytes on both sides. The checker now takes the next sample that cannot be read
  as small int16 values, and the same record passes.

## Review of changed tests

Four checks had been changed by their own authors after a false alarm. A second model tested the first three changes,
and a third model the last.

| Change | As strict? |
|---|---|
| The simulation attributes a response's pads by round | **No.** A response that also consumed a key of an earlier round passed in 4 of 4 seeds. The checker now requires one round and one direction per call, and such a reuse is a planted bug. The seed of the false alarm and 1,000 new ones pass. |
| A simulated etcd client is bound to one member | Yes. It changes no assertion. The product kills the member and closes its client before it starts another, and a request in flight can still take effect in the model. |
| The sample of an update avoids small int16 values | Yes. Each update still gives three 8-byte samples; 143 of 5,565 moved. An update planted in the frames and a pad planted in a log are still found. |
| A simulated leader may lack the round whose commit it still awaits | **Not quite.** The alarm of seed 117592 was false: no hospital accepted the older version, a restarted one is offered none, and an operator's request for the model is refused. Seven mutations, 120 seeds each, failed in the same seeds under both checkers. But the exemption also covered restarted hospitals: in a scripted sequence, a missing fence passed if the hospital's disk was intact. The checker now requires that a restarted hospital is offered every round saved before its first Hello, and finds a missing fence in 20 of 120 seeds instead of 15. The sequence is `tests/simulation/test_commit_in_flight.py`. 4,000 seeds, with that of the false alarm, and 300 long ones pass. |

## Repetition on commit 071b153

The second model ran everything again with new seeds, on virtual machines with AMD EPYC processors. No run was repeated.

**One machine.** The 16 cases ran with three seeds each, two at a time on 8 cores: 7,653 saved rounds, 118,688 uploads,
1,832,077 keys, 10,600 timed faults and dropouts, **no violation** and no stall. New leaders finished 57 closed rounds.
The `budget` jobs ended with a true epsilon of at most 7.38, against 7.70 in the status. The longest gap was 19 s, apart
from 35 s in `upkeep`, which pauses the job. One process crashed (finding 6).

**Separate machines.** Two federations of 40 hospitals and 5 coordinators shared 18 machines of 2 cores at three sites,
40 to 80 ms apart, for 1,230 s, with the process faults of [separate-machines.md](separate-machines.md). The machines had
26 power losses, five of them at all coordinators at once, 20 partitions, 12 pauses and 19 clock changes. A coordinator's
machine and that of four hospitals were replaced by empty ones. `padsum verify` and the second script checked both histories.

| | 150,000 values | 1,000 values |
|---|---|---|
| Saved rounds, all exact and at all five replicas | 504 | 627 |
| Key uses | 1,041,136 | 1,207,108 |
| Updates/h | 46,109 | 57,697 |
| Longest gap | 16.6 s | 27.0 s |
| Violations; gaps in the evidence | **0**; 0 | **0**; 0 |
| Hospitals that refused to start (finding 7); their exits | 2; 353 | 2; 69 |

The two gaps above 17 s each span a power loss of all coordinators and a 12 s partition between two sites. In one, the
leader suspended ten hospitals for 5 s because they could not reach a key server at the other site.

**Scenarios.** Twelve shipped scenarios, and `reference` on 2 cores, ran three times each, with no violation, crash or
missed target. [figures-0.4.md](figures-0.4.md) has their figures.

6. **A hospital with standard-only devices crashed when it started on a disk that was both empty and full** (fixed in
   adb2915). It could not create `seen-key-ids/`. It held no key then, and rejoined after its restart. The directory is
   now created on first use.
7. **The harness's old disk was not durable** (fixed in a9edb57). A power loss came 3 s after `restore_old_disk`, which did
   not fsync its copy, and left four hospitals with empty files. They refused to start on the damaged privacy ledger, as
   intended, and rounds went on without them. A separate power loss confirmed the cause: it emptied the harness's copy, and
   spared both the fixed copy and a file written as the daemons do. One hospital's machine was then replaced. A second
   hospital rejoined once its ledger was deleted by hand, a remedy that the docs had lacked. The other two stayed out.

The runs above precede both fixes. Five of the one-machine cases ran again after them, the one of finding 6 included with
its seed: 746 saved rounds, no violation and no crash. The run on separate machines was not repeated.

## Repetition on commit bc7c639

A third model, which had written none of the code, ran everything from an archive of that commit, with new seeds for the
check, on virtual machines with AMD EPYC processors. No run was repeated. The two `training` runs were launched twice,
because a wrong path in the check's script stopped the first launch before any node started.

**One machine.** The 19 cases ran with two seeds each, two at a time on 8 cores: 6,592 saved rounds, 100,198 uploads,
1,489,371 keys, 7,408 timed faults and dropouts, **no violation** and no stall. New leaders finished 40 closed rounds.
The `budget` jobs ended with a true epsilon of at most 7.35, against 7.71 in the status. The longest gap was 19 s, apart
from 34 s in `upkeep`. The only process exits are those of finding 9.

In `repeat` the device sent 714 repeated replies, no key was used twice, and every hospital rejoined. The case can fail:
with `RepeatGuard` disabled, hospitals that had lost their record reused 16 pads, which `padsum verify` also reported.
A device that passes the test and repeats later, while the record is lost too, is a documented limit and was not run.

**Separate machines.** The same two federations on 18 machines, for 1,290 s. The machines had 35 power losses, five of them at
all coordinators and eight at all hospitals, 18 partitions, 11 pauses and 9 clock changes. A coordinator's machine and that
of four hospitals were replaced by empty ones. `padsum verify` and the second script checked both histories. Rates and gaps
are on clocks corrected for the changes.

| | 150,000 values | 1,000 values |
|---|---|---|
| Saved rounds, all exact and at all five replicas | 503 | 639 |
| Key uses | 1,081,205 | 1,190,946 |
| Updates/h | 45,123 | 55,725 |
| Longest gap; the next longest | 73.2 s; 25.1 s | 69.7 s; 22.0 s |
| Violations; gaps in the evidence; unexpected exits | **0**; 0; 0 | **0**; 0; 0 |

The longest gap had three of five coordinators out. Two had restarted after a power loss and were 2 s into catching up when
a third was taken away for its replacement. The status named the coordinator that it waited for, as
[replication.md](../../docs/replication.md#when-rounds-wait-for-a-coordinator) says. In the small federation the next round was
saved 3.6 s after the empty replacement started. The next longest gaps each span a power loss of all coordinators and a second fault.

**Scenarios.** Twelve shipped scenarios, and `reference` on 2 cores, ran three times each, with no violation, crash or
missed target. `all_faults`, which has no target, had gaps of 23 s in two runs, against at most 18 s before. In both, a round
closed just before three coordinators' disks filled, and afterwards waited 8 s for holders that had been cut off or wiped.
In the third run, and in a shortened run for diagnosis, that round was still open and the gap ended 8 s sooner.

**Soak.** Three runs of 3,600 s saved 28,994, 34,240 and 33,182 rounds, with none abandoned, no violation, no crash and no gap
above 0.65 s. At the end one coordinator's log held 1.7 KB per round, in 170 to 201 files. Each aggregate of about 0.5 KB
took a 4 KiB block, so 16 to 18 MB of blobs occupied 120 to 142 MB.

8. **One site without key could stop every round** (fixed in 91f1d12, before the runs above). A trial of `repeat` saved three
   rounds in 29 s while two of 16 hospitals refused their device. The planner's margin for dropouts counted hospitals
   without key; [striped-scheduling.md](striped-scheduling.md#a-margin-that-stopped-every-round) has the cause. `deadsite`
   was written for it: it stalled twice before the fix, and continues 3 s after the failover with it.
9. **Under the benchmark harness, `padsum restart` counts as a crash** (open). `bench/entry.py` does not execute the
   program again as `padsum coordinator` does, so each coordinator exits with 1 and the harness restarts it. Deployed nodes
   are not affected. `maintenance` therefore checks a rolling restart with a supervisor, not the re-execution.

Seen once: a leader that woke from a pause logged "Future exception was never retrieved" for a TLS handshake that the peer
had reset. It became a follower and went on.

Three tests changed an existing input or mock since the last review. All are as strict as before.

| Change | Evidence |
|---|---|
| The test of repeated deliveries advances the clock past the new guard, and its mock device answers by key ID | With the record of seen IDs ignored, it still fails |
| A label file's `0E+00` became `0E-01` | The same row keeps `1E+00`, and the expected labels are unchanged |
| The test of patient splits builds its rows from a table | The four earlier cases have the same rows and assertions |

## Repetition on commit b5dcd01

The simulation then found an election that looped ([simulation.md](simulation.md), fault 5). A fourth model read the fix, found
no safety fault, and ran the check again with new seeds.

**One machine.** The 19 cases with one seed each: 3,381 saved rounds, 51,386 uploads, 756,136 keys, 3,723 timed faults and
dropouts, **no violation** and no stall. The only process exits are those of finding 9.

**Separate machines.** The same two federations for 1,230 s, with power losses, partitions, pauses, clock changes and two replaced
machines: 445 and 610 saved rounds, all exact and at all five replicas, with **no violation**, evidence gap or unexpected exit.
The first rounds were saved after 53 and 54 s, of which about 30 s passed before the nodes were launched. No later gap exceeded 17 s.

**Scenarios.** All but the soak ran three times at full length, with no violation, crash or missed target. One run of
`reference` on 2 cores gave 58,680 updates/h and a 12 s gap, against at least 74,000 in the other two. The gap was the wait for the first
saved round, and one round was abandoned. Three soaks of 3,000 s saved 24,604 to 25,375 rounds, with none abandoned and no violation.

**Open, from reading only.** Replicas count as trusted before `LogRecovered` is committed. If a recovery with witnesses fails in
that interval, the next one might use the `quorum` basis and omit the jump in round IDs. No run or seed has shown it.

## Repetition after the rewrite of replication and the round

A fifth model, which had written none of the code, wrote a new recorder and checker. The checker imports nothing from padsum,
and reported each of eight falsified records. The same model then wrote the fixes below, which nobody else has reviewed.

**The record:** each hospital's round and session frames, pads, shown versions and privacy costs, and a 64-bit linear hash of
each update; every completed `fsync` of a log entry, blob, version or ledger; two operators' requests for status, model and old
aggregates to every coordinator, about twice a second; and the replicas' files at the end.

It checks P1 to P7, the deposed leader, the holders' `fsync` and confirmed job changes much as the first table does, and also:

| Promise | Source | Check on the record |
|---|---|---|
| A round ID is used once, although Open needs no commit | rounds | All hospitals got the same plan under each ID, over all terms and generations |
| No saved round is lost | replication | Every round that a client saw, and every list with a quorum of signatures, is in the final log; the replicas' logs agree and each has the aggregates |
| A narrow field restores wraps or loses the round | protocol | The hash of each stored sum equals the sum of its updates' hashes |
| A wrong upload counts as a dropout | protocol | No corrupted upload is in a saved list |
| A failed aggregator costs a round, never a wrong sum | rounds | P5, and progress afterwards |
| The honest participants supply all noise | privacy | The variances of a list's updates, less the T largest, reach the job's (least ratio of deviations: 0.999, from samples) |
| A ledger never falls, and a lost one is restored | privacy | At each listed upload, the fsynced ledger covers all of that hospital's listed uploads; from 130167d on, also those of earlier jobs |
| No stall is permanent | | At least five rounds in the last 20 s, 40 s after the last fault |

**The runs.** Three federations shared seven 8-core virtual machines, three of which delayed their packets by 15 to 25 ms.
Privacy was on, links were uneven, and up to three rounds were active.

| | Hospitals, coordinators | Values | Also |
|---|---|---|---|
| A | 40, 5 | 150,000 | the reference load; two aggregators with odd seeds |
| B | 40, 3 | 20,000 | three aggregators; standard-only key servers with seed 103; job changes with seed 107 |
| C | 24, 5 | 2,000 | jobs paused, stopped and started, and backups; real X-rays with seeds 102, 104 and 107; from seed 103 on, `padsum recover` after 11 s of waiting |

Each had every timed action of the harness but `partition`, about one every 4 s. From seed 102 on, that included rounds saved
without a minority, after which one of their replicas was down and the others got an old or empty disk. Processes also killed
or paused themselves right after an `fsync` or a frame, and aggregators were killed or paused. Every 11 s all updates shared
three extreme values, which wrap, and every 53 s 600, which overflow. Machines lost power, in the last two runs also all seven at once; were
partitioned, also one-way and partially; were paused; and lost 8% of their packets on a slow disk. The seed decides the harness's
faults, not those that processes inject.

| Commit | Seed | Duration | Power losses, partitions | Saved rounds in A, B, C | Key uses | Result |
|---|---|---|---|---|---|---|
| d07ebc8 | 101 | 420 s | 12, 5 | 212, 898, 1,011 | 3,243,309 | finding 12; the recorder's faults left the order of `fsync` and the responses' pads unchecked |
| f99a853 | 102 | 480 s | 1, 2 | 250, 861, 875 | 3,064,635 | finding 10; the machine faults came late and ran to the end |
| f28f553 | 103 | 480 s | 6, 5 | 270, 653, 1,080 | 2,830,868 | no violation |
| 130167d | 104 | 670 s | 13, 5 | 350, 1,263, 1,088 | 4,042,282 | finding 14 |
| **2a95b9e** | 107 | 670 s | 13, 5 | 366, 1,184, 1,187 | 4,086,710 | **no violation** |

Two runs of C on one machine saved 995 and 851 rounds, and gave finding 11. A third gave finding 13. A run with seed 105 was
stopped after a minute for the fix of finding 14.

The last run followed all fixes, and its record was checked once, with no later change to the checker. It had 78,847 uploads,
5,106 model exports, 481 timed faults, 64 kills and pauses at a step, 91 faults of aggregators, 355 corrupted messages and one
forced recovery, which gave up no published round. New leaders finished 20 closed rounds, 1,866 sums had wraps restored, and 29
overflowed and were abandoned. `padsum verify` agreed, with no gap in the evidence, and every process exit was a SIGKILL. The
longest gaps were 27, 29 and 38 s, each across several overlapping faults.

10. **A leader that reached its peers but not the hospitals kept leading** (fixed in 130167d). Two federations saved nothing
    for the whole 45 s of such a partition, and nothing would have moved the leadership for as long as it lasted. Replicas now report whether they have
    connections to enough hospitals for a round, and to most; a leader yields to a better one, and elections prefer it. Hospitals
    send nothing to followers, so a follower cannot see that its connections are half open. It finds out as the leader, and closes
    them after 10 s. Resigning whenever hospitals are missing was the alternative, but would rotate the leadership for ever while
    they are really down. A leader that reaches most hospitals still leads without the rest.
11. **`padsum verify` reported a false violation of P1** (fixed in 130167d) for a hospital that was killed between the two events
    of a response.
12. **`bench-machines report` refused a run** (fixed in 130167d) in which a power loss had left copies for `restore_old_disk`.
13. **`padsum init` accepted a federation that could run no round** (fixed in 130167d): standard-only key servers with a
    lifetime of 60 s, of which only a third counts.
14. **After a disk loss, the ledger file lacked the earlier jobs** (fixed in 2a95b9e). Their costs were restored in memory and
    enforced, but stored only at a clean shutdown, and the site's status reads the file.

Seen, and left as they are:

- Overlapping rounds mean that one is nearly always closed and not saved, so the hospitals often cannot vouch for a log. After a
  power loss of all coordinators, rounds then wait for the last one, as documented: 41 to 79 s in the first run, with other faults.
- A new leader opens no round while it waits up to a third of the plan's timeout for an inherited round's holders; once 17 s.
  The likely cause is the harness's dropouts, which reconnect but never answer in that round.
- A holder with a full disk sends no signature, but responds once others have supplied the quorum.
- `padsum verify` counts the rounds that `padsum recover` gave up as violations of P3: 41 with seed 103, and 4 with seed 104.

False alarms of the check itself, each traced in the record before the script was changed: one thread's `fsync` credited to
another; clocks up to 95 ms apart, now measured and corrected; pads that holders convert on receipt, counted as subtracted;
zeroed corrupt copies, counted as repeated key; a repeated Confirm with the same signature and another `can_respond`; job changes and
epsilon that a forced recovery gave up; and disk faults that a paused machine applied late. Nobody else has reviewed these changes.

**What this check cannot see.** It does not recompute the masking from the pads, and searches only outgoing round frames for
key and update bytes. It takes a pad's expiry and a round's noise deviation from the hospital. It has no lying coordinator,
membership change, restored backup, replaced machine, damaged file, `graph` round, real key device, or job that spends its whole
budget, and never more than 40 hospitals or 11 minutes. Between machines it cannot order events less than 3 ms apart.
