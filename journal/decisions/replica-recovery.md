# Old disks: etcd's data is disposable

A replica that restarts cannot tell an old disk from a current one. Plain etcd trusts the disk: with an entry committed on
A and B, A stopped, B back with an old copy and C stale, earlier trials lost the entry 17 times out of 17. The promise is
that saved rounds survive a minority of lost disks, and that a restart of all replicas needs no operator.

## Where the durable truth lives

| Option | Verdict |
|---|---|
| Restart etcd from its data, after checking it against peers | An old copy passes every local check, and it votes before a check could end. |
| Always remove, re-add as a learner and promote | Safe, but needs a live quorum, so a restart of all replicas never ends. |
| That, plus `--force-new-cluster` on the newest member | It keeps only what that member knows to be committed, and "newest" would have to be read from etcd's log files. |
| A new etcd cluster after every restart | One code path, but each follower restart would end the term and cost an open round its key. |
| Each entry in a majority's own files *before* the etcd transaction; learners with a live leader, else a new cluster | **Chosen.** |

The first four were rejected by reasoning and not built. The price is a second round trip for two of a round's three
commits, which the blobs needed anyway. `RoundOpened` overlaps both steps. At 80 ms the three commits of a round take 463 to
498 ms, against a floor of 5 × 80 ms. On loopback with 300 KB blobs they take 32 to 81 ms, on a machine with a load of 50 to
70 on 32 cores, where one durable file write took 3.5 ms. A profile was flat, so nothing more was tuned.

## Interleavings that shaped the protocol

All were found on paper.

- *An acknowledgement outlives its disk.* B acknowledges an entry, rolls back, catches up to the committed head and becomes
  trusted; then the leader commits on B's old acknowledgement. So a join waits for the commit in flight.
- *A promise outlives its disk.* B promises generation 2, forgets it and helps generation 1 to commit, while the proposer
  counts the promise. So the proposer asks twice, and a join needs a majority without the joiner.
- *Two proposals with one term and index,* after a refusal for lack of disk space. So ballots have a proposal number.
- *An uncommitted change of voters.* Writes use the intersection of the possible voter sets, and recovery their union.

## One replica gone for good, and another restarts

With three replicas, one absent and one untrusted, the missing entry may be on exactly those two.

The first idea was witnesses alone. They cannot settle a log that ends in a closed round: the absent leader may have saved it
and died before it published. Witnesses also see no roster change. Finishing the round instead of waiting was considered, but if the
holders have timed out, the round would be forgotten.

So the leader now records an absence in the log, after which commits need both remaining replicas, and either one's disk is
enough. That is a proof without hospitals. Witnesses remain for failures within 2 s of each other.

Exclusion has a cost: if C is excluded, A fails and C returns, B and C are a majority but must wait for A or its empty
replacement. Letting them go on was tempting and is wrong: A and a rolled-back B could later conclude that C never mattered.
For a C whose process had ended, little is lost, since it would be untrusted anyway. A C that was only cut off would be a
real loss, so silence needs 60 s and a refused connection 2 s.

## What testing found

`tests/replication/test_recovery.py` checks the rule against every combination of five replica states and every write majority.
A driver ran replica processes behind delay proxies, with overlapping random kills, pauses, hangs, partitions, killed etcd
members, and old or empty disks at a fixed minority. Its six completed runs (3 and 5 replicas, 0 to 40 ms, etcd 3.4.16 and
3.4.23) had 720 faults and 4,553 saved rounds, each of which was on every replica at the end. It found only liveness bugs:

| Symptom | Cause | Change |
|---|---|---|
| A new generation every 0.6 s, for ever (one further run, stopped) | The proposer judged its new generation by reports from before it | Install returns a report; no proposal for one failure timeout |
| A needless generation when one etcd member died: a 6.6 s gap | Only the replicas that had already noticed were counted | Count all; 2.7 to 5.1 s |
| 8 s of failed elections | A learner counted as a voting member | Count voters |
| Two proposers preempted each other for ever | They could not hear each other, by accident: two message formats in one run | Turns of 10 s, and a test |
| Five replicas needed 7.3 s to start at 80 ms | Bootstrapping etcd members ask each other in turn, with a 1 s timeout, before any answers | One founder, then learners: 3.0 to 3.3 s |

The founder has a cost too. Learners join one at a time, about 2 s each at 80 ms, and a leader that fails before they are
promoted takes the etcd quorum with it. Those gaps were 5.0 to 6.3 s, of which 2 s was a wait for witnesses that the rule
did not need. That wait is gone, and the leader now queues learners instead of refusing them.

`--strict-reconfig-check` is off, against the usual advice. It refuses any new member while another is down, so with five
replicas and one gone, no restart could rejoin. etcd 3.5 and later have not been tried.

| Scenario, 40 hospitals, one run each | Updates/h | Longest gap | That gap includes |
|---|---|---|---|
| `disk_loss` (two runs) | 77,424 and 78,480 | 9.4 and 9.6 s | 5 s with all coordinators down |
| `replica_loss_3` | 69,588 | 13.7 s | 10 s without the only disk that had the last rounds |
| `replica_loss_5`, 80 ms | 64,854 | 8.8 s | 2 s with all coordinators down |

None had a violation. An earlier `disk_loss` run had a gap of 179 s, because the message format was edited while it ran.
