# A read that fails or hangs says nothing about the data

## Problem

An independent test, by a model, let reads fail with EIO for a few seconds while three coordinators started. The reader of log files
returned "no frames" for any OSError, so each opened an empty log, and its first write deleted the intact segments: 62 of 62 saved rounds.
With hung reads at one coordinator, all rounds stopped for 39 to 49 s. The simulation had found neither, since only its writes could fail.

The error was swallowed on purpose: a bad sector then looked like a corrupt file, which peers repair. That is right only while
the others still hold the data, and shared storage fails for all at once. An audit of the source found the same mistake elsewhere:

| Reader | Effect of an I/O error |
|---|---|
| `progress`, `commit` | a forgotten promise, prune or commit |
| Blob of an unconfirmed entry | the entry was dropped, although it may have been committed |
| `replaced/` | a prune deleted the blobs of replaced entries |
| Any blob, when a backup asked for it | the coordinator answered that it lacks it, which permits a prune |
| A backup's own files | a restore advised giving up the later entries |
| Stored roster | the bundle's older one applied, with revoked keys; a key server also overwrote the newer one |
| Bundle files | exit code 2, after which systemd does not restart |
| `Path.glob` from Python 3.12 on, `Path.exists` from 3.14 on | no seen key IDs, no accepted limits, refilled key pools, a replaced private key (from the code; the tests ran on 3.11) |

## Read errors

| Option | Verdict |
|---|---|
| Treat the file as damaged, but move it aside before a write | Keeps the bytes, but all replicas would still continue from an empty log. Not built |
| Wait and retry during the start | Backups use the same code and must end, and the process would look alive. Not built |
| **End the start with exit code 1** | Chosen. The supervisor retries. A lasting bad sector at the log's end now needs a person, who moves the file away |
| While running, mark the disk as failing | That refuses writes, so one bad sector in an old file at two replicas would stop all commits |
| **While running, list the file as unreadable** | Chosen. The status names it. The scrubber reads it again, or replaces it with a copy that hashes confirm |

Two caches still ignore read errors: the job index, which is rebuilt from the log, and the counter of expired key.

## Hung reads

A shorter timeout than 45 s would take a merely slow disk out of the majority, and a resignation costs the open round.
Committed entries and blobs are on other disks, so `HedgedReader` asks the next replica after a quarter of the failure timeout, and
takes the first answer. While one read is late, peers are asked first. The cost is a second transfer whenever a disk is that slow.

Batches of a catch-up are not hedged, because on a slow link each would be late and travel twice. A source reports the age of its oldest read instead,
and is tried last while that exceeds the failure timeout.

Simulated seconds until three more rounds are saved, with one coordinator's reads hung for 90 s, in one seed:

| Event | With hedged reads of committed data only | Also hedging the check of unconfirmed blobs |
|---|---|---|
| All etcd members end during a commit; the leader's reads hang | 49.6 | 4.8 |
| The two other coordinators restart | 93.1 | 5.5 to 7.5 |

## Wrong guesses

- Reads were first made cancellable at once. A proposer with a hung disk then left and rejoined the recovery forever, because it counts as absent only while an operation is pending.
  Cancellation waits for the thread again, and only the hedged reader leaves its task behind.
- A listing inside a write, that of the masked sums, made every read error a write error. The replica then refused entries, which stopped the rounds in two simulated sequences.
  A failed read is now a read error wherever it happens.
- Random seeds check only the progress after the faults, so they found none of the stalls. Directed sequences found all of them.

## Tests

`tests/simulation/read_faults.py` fails or hangs reads at the simulated disk, for a machine, a directory, a file or the Nth read.
`tests/simulation/test_read_faults.py` plants the original bug, and has the directed sequences. `tests/replication/test_read_errors.py` uses real files.
