# Maintenance commands that fail half way

Three cases lost data at commit 8813761. An incremental backup that met a full disk, or whose coordinators stopped, left
a backup that `restore` refused ("1 files of the backup are missing or corrupt"). `restore` deleted the three of five
aggregates that were newer than the backup. And nothing could read a pruned model from a backup. By reading, the
authority's commands had the same weakness: `member add` signed the roster and then wrote seven files, so a crash left a
member without a bundle, whose request was then refused as a duplicate.

## Backups

The failed run had appended entries whose blobs were not there yet, and `restore` verified the whole log.

| Option | Verdict |
|---|---|
| Write each run to a new directory, with hard links to the old blobs | One link per round and run; many backup disks have none. |
| Truncate the log in an error handler | No handler runs after a power loss. |
| Every reader stops at the manifest's entry | **Chosen.** It also repairs backups that the old program has already damaged. |

`restore` builds and verifies its copy in a staging directory, merges the blobs into the existing ones, and renames the
log into place last. It omits pruned aggregates. Copying them and keeping them was the other option, but a backup with
retention outgrows the coordinators' disks, and no later prune would have freed them. `export` reads the backup instead.

Retention is a step of `padsum backup`, not a timer at the leader. The leader would have to believe a report that a
backup exists; the command has just read every file back past the page cache. It also verifies the pruned blobs now,
and counts those it lacks. Before, "holds N saved rounds" included rounds pruned between two runs.

## The authority and bundles

Ordering the writes of each command by hand was the old approach, and it cannot replace a key and its certificate
together. All of these commands now use one transaction: stage, fsync, rename as the commit point, move into place. The
next command or daemon start completes a committed one. A full disk can only fail the staging. `init` had skipped fsync
for speed; 16 writer threads let the file system merge the calls.

Root writes as the bundle's owner. Changing the owner afterwards was simpler, but root would then follow symbolic links
that the daemon's user can plant.

## The test

An audit hook sees every open, mkdir, rename and unlink, so no write depends on a list of functions to patch. One run
copies the directory before each write, which gives every state that a killed process can leave, with no error handler
run. Further runs raise ENOSPC from the nth allocation on. Each state must be usable, and the repeated command must
finish. `init` is sampled at every 31st write. The test does not model the loss of unsynced data.

## Restart

A coordinator used to exit and then read its `node.toml`. Parsing the file in the running process first would refuse
every new setting during an upgrade, so the check runs the installed program. On Python 3.11.2, an error raised inside
`except*` is wrapped in another group, so the restart request itself was never caught; `split` has no such rule.

## Finding an earlier job

Segment headers cannot show where a job starts, since a job may save no round. A back pointer in the entries would not
exist in old logs. So each coordinator and backup keeps a rebuildable index. CPU time from `benchmarks/long_log.py`,
20 jobs, one run:

| Rounds | Scan of the whole log | Job list from the index | An earlier job's last checkpoint | Find one round |
|---|---|---|---|---|
| 1,000 | 108 ms | 2 ms | 8 ms | 17 ms |
| 100,000 | 5,788 ms | 1 ms | 7 ms | 26 ms |
