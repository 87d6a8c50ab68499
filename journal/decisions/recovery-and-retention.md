# What a recovery, a full disk and a prune leave of the jobs

## A recovery restarted a stopped job

Back up, stop the job, start another, lose all disks, restore and `padsum recover`: the first job ran again and spent its
budget, and nothing mentioned the second.

| Who pauses | Result |
|---|---|
| The command, after the recovery | Rounds run in between, and for good if the command is interrupted. |
| The recovery's own entry | Old logs have rounds after such an entry, so it needs a new field and two meanings. |
| Every leader, while the current version is still the recovery's | Chosen. No format changes, and a crash cannot skip it. |

The list of what is lost compares the newest remaining log with the signed entries that hospitals show. An entry does not
name its job, so hospitals add the ID of theirs. That is unsigned, and only printed.

## `--job 2` meant different jobs

A hospital numbered the jobs that it had seen. The number is now part of the statement that the operator signs. Deriving it
from the statement's earlier costs fails, because jobs without privacy or without a round are not listed there. Counting in
the log's state fails for old logs, whose segment headers lack the count. A job of 0.2.0 therefore has no number at a
hospital, and `--job 2` is refused there. A recovery reuses the number of a lost job, so the later job keeps it.

## Reading without a leader

Between `restore` and `recover`, `export` failed although the docs advised it. Now a query that no leader answers goes to the
newest reachable log, with a warning. A log does not record the commit of its own last entries, and after a finished job
the last entry is its test round. So a replica that has not caught up reads to its head, as a recovery would. A backup
takes only entries that are known to be committed, because a later backup must be able to extend it.

Whether a leader is elected before the hospitals contradict the log depends on the order of the starts. If it was, it answered
from the old log without any warning; the test found that on its third run. Such a leader now counts as none.

## Two full disks

A prune is a log entry, and with two full disks no entry can be committed. The 96 MB that a replica reserves do not help if
another program fills the disk. A ballast file would go to that program too. Now the full replicas delete the blobs first,
and the entry follows. The third keeps its copies until then, so an interrupted command loses nothing.

With two coordinators on 600 MB tmpfs mounts that were filled to the last byte after 218 rounds, `backup` took 3 s, `export` 1 s
and `prune` 2 s, and rounds resumed. The test makes writes fail with a file size limit of 0, which needs no mount.

## A prune deleted finished jobs

A job's last model follows from a checkpoint and up to 99 aggregates.

| Option | Result |
|---|---|
| Keep those ranges, listed in the prune's entry | A replica that lags deletes by the leader's index before it knows the ranges. At 32 million parameters it keeps gigabytes per job. |
| Name the models in every prune's entry | Every prune sends all of them again, and needs free space. |
| Keep the model of each "stopped" entry | Finished jobs of earlier releases have none. |
| One `JobArchived` entry per job, whose blob no prune releases | Chosen. It is written by the first prune that passes the job, so old logs need no migration. |

If the disks are too full for that entry, the prune stops at the job's last checkpoint, and the next one goes further.

## Exit codes and the audit log

Exit code 2 keeps a unit down. A data set that is not mounted yet and a clock that is not set yet now give 1. That alone would
have destroyed evidence: each start opens a new audit file, only 64 are kept, and a unit restarts every 2 s. So the data set
is opened before the audit log.

## `recover` on a healthy federation

On two cores shared with other work, a test's `padsum recover --yes` forced a recovery and paused the job, although the leader had never lost its term.
The leader's status had evidently missed its timeout of 3 s, and the followers' statuses alone were read as an election. The command now changes nothing while a majority follows a leader.
