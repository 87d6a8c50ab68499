# `site sent` presented a restored record as complete

**Found by** an independent check of the sites' commands, by a model. After a bundle was restored from a backup, the list lacked every later upload and share, and nothing showed that.

**Cause.** The record existed only in the bundle.

**Fix.** The daemon appends it to a copy in each data set's `ledgers/`, every 10 s and at a shutdown. At its start it takes back what only a copy has, and `site sent` does so while it is stopped.
A `gap` row and a warning follow those records, since the copy may lack the last 10 s. If the data set is as old as the bundle, the first saved round that the leader names without an upload's record gives that row.

| Other option | Why not |
|---|---|
| Only a marker of the record's length in the data set | It shows the gap, but the rows stay lost |
| Write the copy before each upload | A second fsync per message, and a slow data set would delay every round |
| All of a site's saved rounds in the log's state | It grows without bound, and has no shares, sizes or hashes |

**On real processes.** A backup was restored after 25 s of rounds and a SIGKILL. Of 297 rows, 261 were listed, with one gap. With the data set inside the bundle, the gap appeared once the daemon had a leader.
Ten other sites had no gap, one of them after a SIGKILL.

**Cost.** The record's size again in each data set, and two fsyncs per data set every 10 s, outside of the rounds. Release 0.5.0 reports a `gap` row as an unreadable line.

**What no fix can show.** Restore the bundle and all data sets, and run `site sent` before the daemon. Every file then equals that of a site which has been stopped since the backup, and whose list is complete.

## A site that has since sent only shares

**Cause.** The leader named only saved rounds with the site's update, of the jobs that it still serves. [A check](../decisions/check-of-sent-records-and-trunks.md#the-three-proofs) showed that this was not beyond a fix.

**Fix.** The leader notes the highest round of which it has received each hospital's upload or response, and names it in the acceptance of a session. A site records a message before it sends it, so one whose record ends earlier writes a gap.
From cluster version 2 on, each entry that ends a round has the changes as `sender_ids`, and the log's state keeps one round ID per hospital for later leaders.

| Other option | Why not |
|---|---|
| The holders of each closed round, which the log already has | A holder that crashes or declines would get a false gap |
| The holders whose responses were decoded | A slow spare holder is never among them |

**On real processes.** A hub outside the job's cohort sent 13 shares. All nodes were killed, and its bundle and data set restored. It had one gap. The other 13 sites had none, also a hub that had been killed during the job.

**Cost.** One or two bitmaps of the hospitals in each round's last entry, and about 4 bytes per hospital in each segment.

**Open.** No gap shows a message that has reached no leader, or only one that was replaced before the next round ended, or before cluster version 2. A lost round with a lower ID than a kept one shows only through the copies.
An independent check of the documents, by a model, reproduced the replaced leader with the protocol's state machines, and found no proof that it is beyond a fix:
a site could record each message, and send it only once the log has committed its round ID. That costs a commit before each upload and share, and was not built.

**Tests.** `tests/hospital/test_sent_copies.py`, and those of the gap in `tests/hospital/test_sent_outcomes.py`. A case of `test_later_leader_shows_a_gap_if_the_record_lacks_an_update` is an expected failure.
