# Check of power failures and recorded histories

An independent test by a model, on unchanged daemons behind recording proxies, with 16 or 18 hospitals on three or four saturated cores.
Seeds 1 to 24 and the single cases ran on deae58c7, unless stated; later seeds ran after this check's fixes.

## Method

The history checker of 0.5.0 decodes each upload from the delivered key, and checks P1 to P7, job commands, consent, ledgers and liveness. It detected all 34 errors that were planted in one record. It was extended:

- **Power failures.** A preloaded library copies a file or a directory's entries at each `fsync`, `fdatasync` and `syncfs`, after a delay of up to 20 ms. A failure kills the machine, and reduces its bundle, data and ledgers to those copies.
  In a third of the failures, each unsynced file or directory instead survives with probability 1/2, files also torn or filled with zeros. The boot ID and the uptime change, and half of etcd's files are emptied.
  P3 counts only synced copies, when a round is first reported. As a control, ignoring the syncs of the log and of `sent.jsonl` gave 43 and 97 violations.
- **The graph scheme.** Each response is decoded, and each listed graph must be (T+1)-connected.
- **Links.** Servers' and aggregators' links slow down to 20 KB/s. The operator is cut off, or its requests are delayed, or its replies lost.

## Histories

| Seed | Subject | Saved rounds | Faults | Longest recovery | Result |
|---|---|---|---|---|---|
| 1 | The checker as it was | 384 | 8 | 4 s | Held |
| 21 | Power failures of each role and of all machines, also during a start; prunes | 166 | 21 | 35 s | Held. `verify` found missing evidence, and no violation |
| 22 | Graph scheme, aggregator nodes, slow links, the operator's partitions | 247 | 19 | 4 s | Held |
| 23 | Power failures during a move, growth and shrinking, with old and empty disks and a lifetime budget | 408 | 25 | 27 s | Held |
| 24 | Kills and pauses of coordinators | 631 | 25 | 10 s | Safety held; one stalled job, see (a) |
| 25 | Power failures, forced recoveries, restores, hung and full disks at sites | 558 | 17 | 7 s | Held |
| 26 | Power failures with buffered key | 108 | 18 | 23 s | Held after (b) |
| 27 | All kinds of fault | 379 | 29 | 17 s | Held |
| 28 | Buffered key with failing sites and links | 175 | 31 | 8 s | Held |
| 29 | 15 restarts of all coordinators, with `timeout_s = 25` | 198 | 15 | 5 s | Held |

The recoveries of seeds 21 and 23 include the wait of key servers after a power loss, which has since been removed. The wait of 99 s after a restart of all coordinators did not recur, so its cause stays unknown.

Two failures were the checker's. (a) A hospital was removed 3 s after the start of a job without privacy, and the sites refused the job, as they must since a removal counts as another cohort.
The workload now starts only private jobs around a removal. (b) The checker did not know withheld pads. It now requires their rows to be zero, and their holders not to respond.

## Single cases

One run each, with 12 hospitals.

| Case | Result |
|---|---|
| `drain_pools` with `lifetime_s = 45`, on a mock device that never expires key: a paused site, a failing status, slow draws, an outage, restarts | Of 297,466 key uses none was repeated, and the oldest key had 35.5 s. Rounds resumed each time |
| Four overloaded paced jobs with weights 16, 2, 4 and 2, the last of four times the size | 81, 24, 50 and 6 rounds in about 80 s: the first on time, the others by weight |
| Weights 1, 2 and 4 after a failover | 24, 44 and 54 rounds of 60 that were due |
| `recover --discard-job`; `restore --accept-loss-from`, then `recover` | The listed loss was the real one. Exports of leader, site and new backup agreed, the queued job ran, and a restart, a new disk and a prune worked |
| The last frame, a pause, damaged on one or two disks, and all nodes killed (after the fixes) | The two waited for the third disk, and nothing was lost |
| An empty disk joins while the leader's reads hang and the third replica is paused (after the fixes) | Rounds resumed, and the joiner followed, within seconds of the third one's return |
| A file size limit of 0 on all etcd members; a new disk and `recover` beside a hung voter (after the fixes) | Rounds resumed, and no daemon exited |
| The status of a deposed leader (85619951) | Read without a find. No history had a stale status |

## Finds

- [Hospitals with intact disks verified a log that lacked their last round](../bugs/crashed-witnesses-verified-an-old-log.md).
- [A job without a model was "on time"](../bugs/job-without-model-was-on-time.md).

## Not covered

- Power failures of the operator's and the authority's machines, or during a site command; a real block device's reordering.
- Hospitals whose own disks are as old as the log. By the code they verify it, as the limits say. So do hospitals with empty disks, which were not run either.
- Audit logs are synced only at a rotation or start, so the model of a power failure lost whole files. A real kernel writes them back within about 30 s.
- 40 hospitals, and the graph scheme with buffered key.
