# Detecting a failed leader

The target is no gap over 6 s between saved rounds when the leader is killed, paused or cut off, and no failover when the
leader is only busy.

| Option | Verdict |
|---|---|
| An etcd lease | Earlier trials: the shortest lease expires 2.1 to 4.8 s after the etcd leader dies, as the new one renews all leases. etcd 3.4 also lets a deposed leader revoke one. |
| Lead wherever etcd leads | Misses a hung Python process, and makes each etcd election a failover. |
| A heartbeat key in etcd | Four fsyncs a second on idle disks, and silent during an etcd election. |
| Reports between all replicas; etcd only arbitrates the term | **Chosen.** The same reports carry the commit index, disk state and the inputs of recovery. It costs 1.6% of a core when idle. |

A transaction that reaches a dying etcd leader is dropped without an answer. All transactions are therefore idempotent and
are sent again after 0.25 s, while the earlier copies stay open: cancelling them would starve a slow disk.

Longest gap between saved rounds, in seconds, for three trials each. The driver saved rounds without hospitals, with 300 KB
blobs, on a shared 32-core AMD EPYC machine with a load of about 65.

| Fault | 3 replicas, loopback | 5 replicas, 80 ms (a round takes 0.5 s) |
|---|---|---|
| Leader killed | 1.1, 1.1, 1.3 | 2.4, 2.4, 2.8 |
| Leader paused | 2.1, 2.1, 2.5 | 3.1, 3.7, 4.9 |
| Only its Python process paused | 2.2, 2.2, 2.3 | 3.0, 4.0, 5.0 |
| Leader cut off | 2.1, 2.2, 2.3 | 3.0, 3.1, 4.5 |
| Only its etcd killed | 1.0, 2.2, 2.2 | 2.7, 3.0, 5.1 |
| All killed and started at once | 2.4, 3.1, 3.6 | 4.1, 4.4, 4.5 |
| A follower's disk wiped | 0.5, 0.5, 2.8 | 0.9, 1.0, 2.2 |

The 2.2 s gap of the last row hit two independent clusters in the same second; the 2.8 s one is unexplained. In the 4.9 s
trial the new term started 2.4 s after the fault, and the first commits took the rest; they were not traced.

`leader_failover` gave 79,980 and 80,040 updates/h, with longest gaps of 5.3 s (before any fault, under the machine's load)
and 3.8 s. Ten pauses of the leader for 1.0 or 1.5 s caused no failover. Neither did 150 hospitals and five coordinators on
two cores, in 60 s. 400 hospitals on two cores have not been tried.

## Wrong guesses

- *"A stall with any CPU time in it is load."* The timeout grows with event loop stalls, so that an overloaded machine does not
  depose each new leader. But a resumed process works off its backlog at once, so an 8 s pause counted as load and set the timeout
  to 15 s for half a minute. Now only CPU time and the kernel's run-queue delay count.
- *"The failure timeout also suits a report's call."* While 163 processes were starting on two cores, the replicas did not hear
  each other for 30 s; presumably each timeout discarded a half-done TLS handshake. With a call timeout of 20 stalls they agreed
  on a generation in 6 s, although etcd then did not come up until the load had passed.
- *"Closing the connection ends a transfer."* Not one that is still connecting to a paused peer, nor one whose peer has lost
  power and restarted within the timeout. Either could hold the store's lock for 10 to 60 s.
