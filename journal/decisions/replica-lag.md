# A replica's health follows its progress

## Problem

The status judged a replica by a list of causes: its role, its writes, its link, its etcd member. Two independent tests, by models, found followers that
stored nothing and were healthy:

| Cause | Evidence |
|---|---|
| The others cannot dial it, after a firewall rule or a half-finished move | 74, 74 and 15 blobs on the three disks after 3 minutes. The loss of the other two disks then cost four saved rounds |
| Its reads fail | Half of the statuses were healthy |

A follower copied only when the leader's request arrived, and only the leader's own connections carry requests. Reports travel on any connection.

## Fetching

| Option | Verdict |
|---|---|
| Send requests over the follower's connection too | Not built. It changes the transport, and covers one cause |
| Copy up to the leader's last stored entry | Unsafe. A copy tolerates a missing blob, so it could acknowledge an uncommitted entry without its aggregate |
| Copy up to the reported commit index | Unsafe without a ballot. The copy truncates the log there, and could drop later acknowledged entries |
| The report carries the last commit with its ballot | **Chosen.** The follower builds the request that the leader would have sent, so for safety it is a delayed message, which the exhaustive search already covers |

The follower first waits one failure timeout without progress, so that a transfer in flight is seldom doubled. With real processes, a half-finished move
and a round every 0.4 s, the moved follower stayed at most 13 entries and 6 blobs behind in ten samples. It acknowledges too late to count for a commit,
so the status also names a replica that its peers hear but cannot dial.

## Measuring the lag

| Measure | Verdict |
|---|---|
| A number of entries | No threshold fits: unpaced rounds commit many per second, and the default cadence a few per three minutes |
| Time since the commit index last moved | Misses a replica that moves, but ever more slowly than the leader |
| Time to reach a sampled index | Returns to 0 at each sample, so the verdict would alternate |
| Age of the oldest commit that it lacks | **Chosen.** It is 0 when idle, and steady under a constant delay |

The limit is two failure timeouts, since a follower fetches after one. It so grows with the load and the size of the blobs.
The lag is a fault like the others, so the verdict, the metrics and the rolling restart all see it. It starts no handover.

## A rolling restart after a move

`padsum restart` could not finish that move. While the other follower restarted, the leader could dial no majority, so the moved coordinator took over. The former
leader then lost its etcd member, could not dial the new leader to rejoin, and the restart waited for its health. Restarting those with outdated addresses first
did not help by itself. The next one is now also exempt from the health check if it cannot dial the leader, and the restart ends healthy.

Not done: coordinators still take their peers' addresses from `node.toml`, and not from the roster.
