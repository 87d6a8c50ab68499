# Fault injection without fault logic in the daemons

## Problem

A benchmark must make hospitals fail at an exact step of every round, cut the network silently, and swap disks, while
the daemons stay the ones that are deployed. A harness that is imprecise flatters the system: a "dropout" that still
delivers its upload, or that comes back within the round, costs nothing. A harness that is slow distorts it the other way.

All figures are from a shared virtual machine with 32 cores, at load averages of 30 to 110. They show orders of magnitude.

## Dropouts: decided inside each hospital's process

| Option | Verdict |
|---|---|
| The harness watches events and sends a signal | Not built. An upload follows its key fetch within about 5 ms, so the signal would arrive a step late. |
| The harness draws each round's victims and tells them | Not built. It needs a round trip before every plan is delivered, and a control network between machines. |
| Each hospital derives the draw from (seed, round ID, plan members), in a wrapper around its connections | Chosen. |

The wrapper decodes only a message's type and round ID, and withholds everything of that round from the dropout on.
The round ID is in a file, so a killed hospital stays out after its restart. For `pause` and `kill` the wrapper notifies
the harness, which sends the signal. A process that stopped itself could race with a SIGCONT after `duration_s = 0`,
and the harness must know of the stop anyway, to combine it with timed faults.

`after_upload` needed thought. Resetting the connection right after `send` loses the upload, which makes it
`after_key_fetch`. Waiting until the socket's send queue is empty is not enough either: the leader may write to the reset
socket before it has read everything, and then discards the rest. The dropout therefore applies when the leader relays the
hospital's own manifest, which proves arrival; nothing passes in between. A hospital that is not a holder gets no manifests,
and falls back to a timer of 0.25 s plus the round trip.

Checked against the history of a `leader_failover` run with 20 hospitals, over the closed rounds:

| Phase | Dropouts | Masked an update | Listed | Signed (withheld) | Responded |
|---|---|---|---|---|---|
| `before_key_fetch` | 129 | 0 | 0 | 0 | 0 |
| `after_key_fetch` | 111 | 111 | 0 | 0 | 0 |
| `after_upload` | 133 | 133 | 133 | 0 | 0 |
| `during_unmask` | 132 | 132 | 132 | 132 | 0 |

`during_unmask` withholds the signature too, so no holder ever signed and then vanished. `after_confirm` covers that.

## Partitions: who is dialling?

An etcd peer URL is the same for every member, so one proxy stands before each server and must find out which process
dialled it. Firewall rules and network namespaces need root. Proxies exist only in scenarios with a round trip or a partition.

The first version asked psutil for the connections of each cut-off process, in a thread. That looked cheap, because it ran only
during a partition. It was wrong twice. psutil parses all of `/proc/net/tcp` per process, and merely reading that file took 109 ms
with 14,500 sockets on the machine. And the lookups never stopped, because cut-off and restarting nodes redial all the time.
In `all_faults` the harness used 101 CPU-s in 170 s, on the interpreter that also forwards all traffic.

Now each accepted connection costs one `sock_diag` query (0.06 ms) for the client socket's inode, which is compared with
`/proc/PID/fd` of the cut-off nodes. The same scenario with 40 hospitals instead of 28 now takes 27 CPU-s, forwarding included. Without proxies the harness takes 1 to 2% of a core.
`/proc/PID/task/*/children` would find a coordinator's etcd faster than a scan of all process groups, but this kernel lacks it.

What remains unlike a real partition: a new TCP connection is accepted and then hears nothing, instead of timing out in the
TCP handshake, and held data arrives at once after healing instead of at the next retransmission.

## Full disks and wrong clocks

| Option | Verdict |
|---|---|
| A small file system that really fills | Needs root. |
| `RLIMIT_FSIZE = 0` on the whole node | Gives EFBIG instead of ENOSPC, and would stop the history and the log too. Used for etcd only. |
| Replacing the functions of `storage.py` | Misses any write that bypasses them, which is the bug worth finding. |
| An audit hook on `open` and `mkdir`, plus `fsync`, for paths under the data directory | Chosen. It is installed at the first such fault, so other runs pay nothing. |

Free space as `statvfs` reports it does not change, so the daemons' reaction to a failed write is tested, not their foresight.
`clock_skew` replaces `time.time` only. Certificate checks and etcd see a shifted clock only on separate machines.

## Start-up: cold processes, empty pools

A fork server would start 400 hospitals in seconds. It was rejected: a restart after `kill` would skip about 0.9 s of imports,
which flatters `crashes`, and a forked child's resident size is not that of a deployed one. With cold starts, 47 nodes are ready in 6 s and
413 in 31 s (at a load average near 100). The harness's own modules add 1 MB and 0.1 s to a hospital.

Start-up time must not turn into key: 31 s of output would be a head start of 17% in a run of 180 s. All link rates are
therefore 0 until every node is ready, and then each pool is set to exactly `initial_age_s`.

## The history

Each process appends to files of its own, without fsync. The page cache survives SIGKILL, and an fsync per event would
slow the system under test. On separate machines the history therefore has to lie on a disk that the power loss spares.

## Surprises

- msgspec 0.23 crashed the interpreter, in a later garbage collection, after it had seen the type
  `tuple[Annotated[int, Meta(ge=0)] | tuple[...], ...]` of a fault's `indexes`. The field is unconstrained and checked by hand.
- The first run of `all_faults` saved no round. None of the other scenarios has a hospital that goes silent *before* its upload
  and keeps its connection. The other holders acknowledged while the leader waited for that upload, so the acknowledgement timer
  started with one awaited holder, never saw a quorum, and ran to its limit: 12.5 s per round. Early answers now count, and a round with two such pauses closes in 0.7 s.

## Slow links and disks

A limited link is a queue in the proxy, in which the connections alternate. With one segment of 20 ms each, as for a
hospital's three connections, a heartbeat would have waited 0.8 s behind 40 uploads on a coordinator's link. The busy
connections therefore share one interval, down to 4 KB each. A segment between two limited nodes reserves both links, and
leaves when the later one is done. `slow_disk` delays the daemon's `os.fsync`. etcd makes its system calls directly, so
only tracing could delay them; real disk limits on separate machines cover that.
