# Replication as one state machine

Replication was twelve tasks around a shared `Node`. Its one known safety bug lay between two of them: replicas became
trusted when they installed a witness generation, before the election task committed `LogRecovered`. If etcd died in
between, the next recovery counted them as a quorum and skipped no round IDs. A script reproduced a reused ID or a permanent
stall in 4 of 4 runs.

## Form

| Option | Verdict |
|---|---|
| Fix that line, keep the tasks | Nothing could enumerate the other interleavings. |
| Coroutines that yield effects | Shortest, but a suspended coroutine can be neither copied nor compared, so a search cannot merge states. |
| A machine with the old six request types | Each needs a pending call, a timeout and a retry as explicit state. |
| A machine that publishes its state, and derives its next step from its peers' latest states | **Chosen.** |

The first three were not built. Promise, Install, Join and ConfirmTerm became fields of the report, and an acknowledgement is
the report's last ballot. One counter, the probe, which peers echo, gives every "after I asked" guarantee: a confirmed term,
the second pass of promises, an admission.

For the bug, a generation that may lack entries now makes a replica trusted only once the replica holds one of its entries.
Keeping the jump in the `progress` file was rejected, because an old disk loses that too.

Entries are opaque through type parameters, not as bytes, so nothing is decoded twice. The voters moved from `LogState` to
the store's `Snapshot`. Both are written into the segment header's one map, so the files did not change.

## Commits

Overlapping rounds commit concurrently. Each replica has one append in flight and etcd one transaction, and each takes all that
is waiting. `RoundOpened` is no longer written, so the overlap of its two steps went, and with it the records in etcd. One round
trip for entries with blobs would need a new leader to decide by itself which entries in etcd are on no majority. That is Raft,
and was not built.

Milliseconds per commit of a 150 KB blob; three replicas in one process, etcd 3.5.30, a shared 32-core machine at a load of 25,
three alternating runs:

| Concurrent commits | Before | After |
|---|---|---|
| 1 | 20.6, 17.0, 23.9 | 30.1, 24.6, 29.1 |
| 2 | 18.0, 15.7, 17.3 | 15.6, 17.4, 20.2 |
| 8 | 17.5, 20.5, 18.6 | 9.7, 11.2, 13.2 |

A single commit became slower. The polls cost 0.8 ms per replica and commit (5 of 0.16 ms), and the verification of blobs had
its own call to a thread. With that call merged into the write, at a load of 40, single commits took 39, 37 and 27 ms
against 22, 45 and 33 ms before, with 21 against 23 ms of CPU time. Their latency is within the noise of that machine.

With several uncommitted entries, a peer can have a shorter, divergent log, and copying from it could have replaced a committed
entry. This was found on paper. A fetch now names its target, and the source refuses unless it has it.

The commit timeout and the transfer timeout, both 60 s, limited an aggregate of 64 MB to lines above 8.5 Mbit/s. Now a transfer
fails only when no byte arrives, and a leader resigns after ten refusals. A simulated transfer of 170 s keeps its term. A blob of
384 MiB commits in 8.7 s on loopback. No real slow line was tried between coordinators.

## Recovery time

Longest gap in seconds; single full-length runs on quiet 8-core machines, none with a violation. Other changes, to start-up time
and to the rounds, were made between the runs, so no difference belongs to one change alone.

| Scenario | Release | First version of the machine | Later |
|---|---|---|---|
| `all_faults` | 20.0 (documented) | 16.6 | |
| `leader_failover` | 3.4 (documented) | 2.8 | |
| `disk_loss` | 8.5 | 10.3 | 8.0 |
| `replica_loss_3` | 14.6 | 15.2 | 12.9 |
| `replica_loss_5` | 9.0 | 11.1 | 6.5 |

The logs of `replica_loss_5` showed 2 s of waiting for hospitals to contradict a recovery without the excluded voters. That wait
now ends once all hospitals have answered.

With 12 million parameters and rounds 90 s apart, the leader was deposed in three bursts of uploads, because stalls are remembered
for only 30 s. Remembering them for minutes would slow every failover after a stall at start-up, and would not help the first
round. The failure timeout now also grows by 1 s per 3 MB of the largest recent blob. `whole_network` then kept one term for 300 s.

## Size

The aim was a clearly smaller package, and it was missed. The package had 3,702 lines with backup and maintenance (341) and
without the recovery rule and etcd's installer (286). It now has 3,597 with the latter and without the former, and 400 lines about
rounds have moved to `coordinator/`. The machine itself has 900 lines where the tasks had 1,260, but its effect types, its driver,
the log format and the injected environment took back more than that.
