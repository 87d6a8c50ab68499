# A lasting check of recorded traffic

A model that wrote none of the daemons wrote `tests/traffic/` and made these runs. Another one reviewed and extended it for the [final check](#the-final-check-of-050).

## The problem

`padsum verify` and the simulation judge what the nodes say about themselves. The earlier black-box checks lived outside the project and decoded one
protocol version with one job, so each release needed a port, and many jobs had no such check at all.

## What is promised, and what this check sees

The sources are the project's brief, the README, and the pages that the table names.

| Promise | Source | Checked here |
|---|---|---|
| No server or hospital sees another's update (P1) | brief, README | Yes: every upload and response is recomputed bit for bit |
| One plan and one list per round, a quorum of confirmations, T + 1 spanning groups | `protocol.md`, H1 to H6 | Yes, for honest nodes |
| No key byte is used twice or after expiry, in any job (P2) | brief, README | Yes, by key ID and by content, also for buffered device key |
| Key of an abandoned round is destroyed (P2) | brief, README | Only that it is never used again. Zeroing does not show on a connection |
| Masks come straight from the key, not from a seed | brief | Yes: the key has at least the pad's entropy, and the pad follows from it |
| A round is saved only once a majority has it on disk (P3) | brief, README | Yes: fsync of the aggregate's content and name, and of the entry, before the first announcement |
| Saved rounds and job changes survive old or empty disks at a minority; beyond that, only `recover` gives any up | `replication.md` | Yes |
| Each job's versions only rise at each hospital (P4) | brief, README | Yes: stored models, and models under which it uploads |
| The aggregate is the exact sum (P5), of at least 10 hospitals (P6) | brief, README | Yes, also for rounds that were closed and never saved |
| Protection is never lowered when key is short (P7) | brief, README | Yes, with key that binds all the time |
| Links of a site or trunk share one rate | `key-delivery.md` | Yes |
| Only the cohort gets a job's settings, sums and models | `protocol.md`, `jobs.md` | Yes, on connections and on disk |
| A removed hospital takes no further part | `operations.md` | Yes |
| A paused site sends no update; a paused or stopped job opens no round | `hospital.md`, `jobs.md` | Yes |
| A prune keeps each job's last model, and with a retention deletes only what the backup holds | `operations.md` | Yes |
| A backup is current and gives every job's model; so does a restored or recovered cluster | `operations.md` | Yes |
| A read error is never taken for absent data | `replication.md` | By its effects: errors at `open` in one coordinator and two hospitals |
| Crashes, slow sites and dropouts do not stall training | brief | Only that every job saves a round after the faults. `padsum bench` has the rates |
| Paced jobs are on time, and share key max-min fairly | `rounds.md` | No; `padsum bench` |
| Each update has its noise; a ledger never counts less than the listed updates have cost, also after the loss of every copy; no job exceeds its budget | `privacy.md` | Yes, from each update's weight and noise deviation. The bound is exact for the built-in head, and a quarter of the charge for the synthetic jobs |
| The feature statistic is released once | `feature-statistic.md` | Yes |
| Sensitivity, lifetime and per-patient budgets | `privacy.md` | No; `tests/learning/` and the simulation |
| Servers move, and three coordinators become five and three, without loss | `operations.md` | Yes. Each entry needs the majorities that the log names before it |
| A refusal holds, also after the loss of `data/` | `hospital.md` | Yes |
| Privacy against coordinators that lie | `protocol.md` | No; `tests/protocol/test_transcript_privacy.py` |
| Required approvals, a replaced authority, upgrades | `hospital.md`, `operations.md` | No; `tests/cluster/` and `tests/released/` |

## Options

| Option | Verdict |
|---|---|
| Proxies that end TLS, as in the earlier checks | Not built. They need every node's key, and put all traffic through one process, which slowed those checks. They also miss fsyncs, so P3 shows only after a crash |
| Hooks on `Connection.send` and the key client | Not built. They sit above the send queue and its expiry check, and move with every refactoring |
| **A tap on `ssl.SSLObject.read` and `write` in each hospital, and on `os.fsync` in each coordinator** | Chosen. It sees the bytes below all of padsum, in 140 lines, and the benchmark's harness supplies the cluster and most faults |
| Decode each upload to an update | Not built. Without a spare holder an upload lacks one share, and a narrow field hides multiples of the prime |
| **Recompute each upload from the benchmark's recorded update and the delivered key** | Chosen. Equal bytes tie the recorded update to the wire, and the sum is then compared in the integers |

The tap runs inside the daemon, so it would not notice a second TLS library. The encodings of messages, pads and checksums come from padsum. The polynomials, masks and ranks do not.

## Mistakes of the checker

- A subclass in `SSLContext.sslobject_class` recorded nothing, because padsum sets its own. The methods of the base class are replaced instead.
- A WebSocket can start on a connection that has carried a health request. Missing that lost 77% of the key, and the check failed as it should.
- A search for 8-byte pieces of updates missed a planted leak on some runs: noisy updates have about 2 bits per value, and such pieces had been filtered out. It now compares 32-byte blocks.
- A finished job keeps the status `running`, so seed 3 waited twice for its next round.
- A hospital that joins a job on the whole roster catches up through sums from before its admission. The roster rule reported that in seed 5; it now concerns only removed hospitals.
- Under the harness, `padsum restart` ends the process and the harness starts it again. Seed 6 took that for four crashes.

## Runs

On a shared machine with 32 cores and a load of 50 to 110. Each run has 18 hospitals and four jobs at its start.

| Seed | Settings | Saved rounds | Uploads | Timed faults | Disruptions | Losses of a majority | Result |
|---|---|---|---|---|---|---|---|
| 1 | 60 s, 1 aggregator node | 381 | 5,795 | 8 | 4 | 0 | pass |
| 2 | | 631 | 9,644 | 32 | 11 | 3 | pass |
| 3 | 1 aggregator node | 2,621 | 40,312 | 35 | 10 | 2 | only the checker's wait for a finished job |
| 4 | devices, fast job at 0.25 s; ended early | 313 | 5,023 | 42 | 5 | 1 | find 1; P1 to P7 held |
| 5 | real X-rays and trainer, 5 coordinators | 837 | 12,717 | 35 | 5 | 3 | only the checker's roster rule; passes the corrected one |
| 6 | 5 coordinators, a queue | 620 | 10,133 | 33 | 9 | 2 | only the checker's rule on exits |
| 8 | 200 s, devices, replaced keys, a rotation of the authority | 247 | 4,000 | 22 | 10 | 2 | pass |
| 9 | a queue, a replaced key, a rotation of the authority | 780 | 12,178 | 34 | 10 | 3 | pass |
| 9101 | 60 s, 5 coordinators, at 6cc502b2 | 331 | 5,296 | 6 | 2 | 1 | pass |
| 9102 | 60 s, at 2563e14f | 531 | 8,426 | 8 | 6 | 1 | pass |
| 9103 | 60 s, 5 coordinators, shortly before 49763b29, whose code the restarted nodes had | 454 | 7,190 | 12 | 3 | 1 | pass |
| 9104 | 60 s, 5 coordinators, at 49763b29 | 84 | 1,415 | 9 | 2 | 1 | pass |

The last four seeds ran after the speed work, at a lower load. Saved rounds include those that a recovery has given up. A disruption is a restart, a read error, a new key, or an old, empty or restored disk at coordinators.
The script gained steps between the runs, so a seed now gives another run. No run has shown lost data or a wrong answer.

Besides the errors that the tests plant in a recording, two were planted in a copy of the daemons, to test the tap itself. Without the fsync in `write_durably`,
all 160 rounds violated P3. A `Publish` to holders in place of `LogHead` gave four violations of the cohort rule.

## Finds

1. With standard devices and shared capacity, an overloaded job with tiny pads starved a paced job that was below its share: 0 rounds in 130 s without any fault.
   A pad of 72 bytes takes 640 bytes of device key. The check's own fast job runs at 2 s with devices, so that it tests the promises and not an overload. The scheduler now counts such a pad at its real cost.
2. After a member of a cohort is removed, `job start` refuses that cohort's `hospital_ids`. The commands that `recover` prints to continue a job kept those IDs, so they failed too.
   `--same-settings` now omits the removed members of an inherited cohort, and says so.

## The final check of 0.5.0

### What the first checker would have missed

| Gap | Change |
|---|---|
| It took one majority for a whole run, so it could not run a change of the number of coordinators | Each entry's majorities follow from the last `ReplicasChanged` before it. For an entry that a recovery has given up, that is the last one with a lower index and no higher term |
| It saw only the fsync of an aggregate. A log that was never synced passed, and so did a list that was shown to the holders before a majority had it | The tap records each log frame after its fsync. Saved rounds, closed rounds and job changes need it at a majority |
| An update without noise passed, and so did a ledger that fell | New rules, below |
| Faults drew their targets among the scenario's numbers, so some hit a hospital that had not joined, and none an aggregator node or a line's bandwidth | They draw among the current members, and include both |
| No job was large enough for threads or staged blobs, and none read a data set | Seeds that 7 divides have 1.2 million parameters. Every run starts counts, evaluations and short jobs of the built-in head |
| One failed `job resume` left that job paused, and so lowered the load | It is repeated |

Three rules for the ledger were considered:

| Rule | Verdict |
|---|---|
| The stored costs never fall | Not built. They include a reservation, which a shutdown or the job's end releases |
| They cover the costs in the log | Not built. The log has an upper bound, which a hospital with a lower weight does not reach until its next session. It would also compare padsum's accounting with itself |
| **They cover (weight / noise deviation)² of each listed update** | Chosen. The tap reads both copies whenever an update is quantized, and the update's digest ties that cost to the upload. For an evaluation's test round, both sides were 0.451884 |

Two errors were planted in a copy of the daemons. Without the fsync in `append_durably`, 134 of 199 checks of P3 failed.
Without `synchronize_costs`, a site that had lost its ledger failed at each of its next 39 checks.

Each planted error of the short test now runs only the check that must report it, which pays for the new ones.

### Finds

1. Seed 41105: `padsum restart` ended in a `KeyError` when `resize-coordinators` retired two coordinators that it had not restarted yet. No data was at risk. It now omits them.
   The same run showed a mistake of the checker: under the harness, a retired coordinator exits with 1, not 2.
2. Simulation seed 7100034 with `--recovery`, at 76870cbd: no round within 24.9 s. The first guess was the scheduler, since a fifth of the links were dead.
   In fact a random wall clock had dated an absent disk's lost round (2.95e9) after the recovery (2.41e9), so the replicas asked for the second `padsum recover` that `replication.md` describes.
   The other modes' operator gives it, and the recovery property's did not. It now does, within the same timeout; that seed then resumes after 4 s.
3. Seed 7203013 with `--small`, open: 11 hospitals, an unpaced job, and one line that stays stalled. After each retry of that site, three rounds each await it for up to 2.7 s.
   Six windows of 15 s had 0.49, 1.04, 0.61, 1.04, 0.79 and 1.04 of the earlier rate. The property measured 0.52, and needs 0.58.
4. Seed 7200094 with `--recovery`, open: with 40% of the links dead, three windows of 9 s after an outage of a third of the sites had 0.69, 0.81 and 0.69 of the earlier rate. The property needs 0.7.
   The first guess was a lucky baseline, but without the faults four windows had 0.86 to 1.13. The cause is unknown.

The last two cost only throughput, and came after the code was frozen. Each has a strict expected failure in `tests/simulation/test_recovery_property.py`.

### Runs before the freeze

Traffic seeds 41001 to 41008, 41105 and 41111, on commits from 76870cbd to 64a3c91a, gave find 1. Of 670 simulation seeds (350 default, 130 `--cohorts`, 110 `--learning`, 40 `--small`, 40 `--recovery`), one gave find 2.

### Runs on the frozen code

All ran at e8cde23b, on a shared machine with 32 cores and a load of 50 to 140, and none was repeated. Until this entry, `src/` has since changed only in a PyTorch module's fingerprint and in one sentence of `padsum status`. Neither tool runs the first, or reads the second.

`python -m tests.traffic --seed N --duration 240` found no violation:

| Seed | Saved rounds | Uploads | Timed faults | Losses of a majority | Growths, shrinks | Moved coordinators, key servers | Lost ledgers | Refusals |
|---|---|---|---|---|---|---|---|---|
| 42001 | 773 | 11,785 | 30 | 1 | 1, 1 | 0, 1 | 2 | 2 |
| 42002 | 857 | 14,197 | 35 | 2 | 0, 1 | 1, 1 | 4 | 3 |
| 42003 | 512 | 8,185 | 34 | 2 | 0, 1 | 0, 2 | 3 | 1 |
| 42004 | 194 | 3,227 | 34 | 3 | 1, 0 | 1, 2 | 4 | 3 |
| 42005 | 1,096 | 17,022 | 35 | 1 | 2, 1 | 1, 0 | 4 | 4 |
| 42006 | 798 | 12,266 | 33 | 2 | 1, 0 | 1, 2 | 2 | 3 |
| 42007 | 538 | 9,546 | 31 | 1 | 0, 0 | 0, 2 | 2 | 2 |
| 42008 | 268 | 4,301 | 31 | 1 | 0, 0 | 0, 1 | 2 | 2 |
| 42009 | 871 | 14,581 | 34 | 2 | 1, 0 | 0, 2 | 2 | 3 |
| 42010 | 910 | 14,224 | 34 | 1 | 2, 1 | 0, 1 | 2 | 3 |
| All | 6,817 | 109,334 | 331 | 16 | 8, 5 | 4, 14 | 27 | 26 |

They also had 8 rotations of the authority, 27 changes of members or their keys, 7 periods of read errors, and 71 backups or prunes. Only seed 42010 added a key server, and only 42007 had the large job.
The slowest liveness wait that was noticed took 99 s of the permitted 180, in seed 42005 after the restart of all coordinators. That run was not kept, so the cause is unknown.

| `python -m tests.simulation` | Seeds | Saved rounds of the passing seeds | CPU-seconds per seed | Failures |
|---|---|---|---|---|
| 7205000 7206400 | 1,400 | 5,758 | 2.2 | 0 |
| 7204000 7204200 `--cohorts` | 200 | 2,222 | 5.6 | 0 |
| 7201000 7201100 `--learning` | 100 | 955 | 7.8 | 0 |
| 7203000 7203200 `--small` | 200 | 4,511 | 15 | find 3 |
| 7200000 7200100 `--recovery` | 100 | 3,612 | 31 | find 4 |
