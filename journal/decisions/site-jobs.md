# Many jobs at one hospital

**Problem.** One `Contributor` held a job's state and the site's, one thread trained, and each upload rewrote files that list every job.
Now `LearningSite` has what jobs share, and each job has a `Contributor` and a `JobRunner`.

## Training workers

| Question | Chosen | Rejected |
|---|---|---|
| Hiding durations | A call holds its worker until its padded end | Freeing it early and padding only the release: under overload, the queue's length shows the sum of the true durations |
| Default count | 8. The floor of `interval_s` / 40, rounded up, lets 128 jobs hold 3.2 workers | The core count: a held worker uses no core. 2: that floor alone would make 80 jobs late |
| Which call is short | Its last padded duration, which the leader knows, is at most 2 s or the floor | Its true duration: the order would reveal it. A rule relative to the running calls: a call of 30 minutes would count as short beside those of an hour |
| A short call that hangs | It leaves the kept worker after that limit | Waiting for `trainer_timeout_s`, which stops all short jobs for 900 s |

## Disk

The ledger and the versions are a snapshot and an appended journal, which is folded in once it is as large as the snapshot. Below one 4 KB block there is no journal.
A test holds an upload below 400 bytes per ledger copy with 200 and with 2,000 jobs. Journal lines merge by maximum, so a crash between the snapshot and the journal's
deletion is harmless; a change that lowers a cost writes a snapshot. A file per job was rejected, because jobs could share no fsync.

The record of sent data assumed rising round IDs, and would have dropped a slow job's "saved" line. It now tracks each upload.

## Admission

A job is admitted by its first computation, and the order of those differs between sites. So each site counts the signed, approved and compatible jobs with lower numbers as reserved.
Of twelve interleaved jobs at epsilon 8 that arrive in reverse, the first eight finish and four never start.

## Data sets

A job follows the current import of its name. Keeping a job on its first import would keep a withdrawn patient in use, and two copies in memory.
An update from the replaced import is dropped, since the log would name the new one, and the job's plug-in restarts, since it has inherited the old descriptors.

## Result

In one `consortium` run on a loaded 32-core machine, the largest hospital peaked at 564 MB, and in one `cohorts` run at 128 MB. The changes were not timed separately.
