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

**Open after the start.** The leader names only saved rounds with the site's update, of the jobs that it still serves. A site that has since sent only shares gets no gap.
That is [not beyond a fix](../decisions/check-of-sent-records-and-trunks.md#the-three-proofs), but needs new state in the log. `test_old_record_has_a_gap_if_the_site_has_since_sent_only_shares` is the expected failure.

**Tests.** `tests/hospital/test_sent_copies.py`, and `test_old_record_has_a_gap_before_the_saved_rounds_that_the_leader_still_names`.
