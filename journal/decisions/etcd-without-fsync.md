# etcd without fsync, and its other delays

An fsync of 1.2 s at all etcd members caused endless elections, 5 rounds in 172 s: the leader's Raft loop sends no heartbeat
while it syncs its write-ahead log.

| Option | Verdict |
|---|---|
| A longer election timeout | Lengthens every failover, and only moves the limit. |
| etcd's directory in `/dev/shm` | 130 to 200 MB of memory, and containers often allow 64 MB. |
| `--unsafe-no-fsync` | **Chosen.** The same fault now costs no round: one every 2 s, as configured, also across a restart of the leader. |

Read in the source of 3.5.30 and of the main branch: the flag skips the `fdatasync` of the log after flushing it to the
kernel, and sets bbolt's `NoSync` and `NoGrowSync`. It still syncs when it creates or cuts a log file and when it saves a
snapshot, so a member starts more slowly on a slow disk. Raft needs an fsync only so that a *restarted* member remembers its votes and
entries. Here no member restarts: each has a new name and joins as an empty learner, and a restart of all starts a new cluster from
the replicas' own, synced logs. A power loss is therefore the same as any other end of a member.

That argument had a hole. The directory was deleted with errors ignored, and etcd restarts from any log that it finds. With the
deletion disabled and the files torn, 0.2.0 went through 90 generations in three minutes and never recovered. Each member now has a directory of its own.

etcd's peer transport uses Go's `ProxyFromEnvironment`, so `HTTPS_PROXY` sent Raft through the proxy. The variables are removed.

## The 6 s of a joining member

etcd opens its client port only after it has seen its own "publish" entry applied. A learner that catches up from a snapshot
can find that entry inside the snapshot, and then waits for the request timeout. padsum waited for that port before it asked for the
promotion, but the etcd leader checks a learner's progress itself. Seconds from a start to `follower`, after 2,300 transactions:

| | Eight restarts |
|---|---|
| Before | 0.5, 0.6, 6.8, 6.5, 6.7, 6.7, 0.6, 0.7 |
| Promotion without the client port | 0.4, 0.4, 0.4, 0.4, 0.5, 0.5, 0.7, 0.4 |

Should that replica lead within those 6 s, its peers relay its transactions.
