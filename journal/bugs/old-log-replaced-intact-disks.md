# An old log replaced intact disks

**Found** by independent tests of the recorded history and of the operator's tools, by a model.

**Symptom.** Restored or empty coordinators elected a leader before a hospital had connected. The status then asked for the coordinator
with the missing entry. Starting it overwrote its log. Three intact disks were lost so, without `padsum recover`.

**Cause.** Logs were ordered by ballot alone, which is right only while a minority of the disks is old. A generation that had saved nothing
outranked a longer log, and a joiner truncated whatever differed.

**Fix.** A log replaces another only if it covers that one's last committed model version: by hash, or by a later forced recovery.
A leader that does not cover a joiner leaves its generation. [Replication](../../docs/replication-proofs.md#which-log-replaces-which) has the argument.

Designs that were dropped before they were built:

- Searching for the fork. One hash at one index answers the only question, and reports can carry the answer.
- Counting rosters or closed rounds as work. A restored leader commits the latest roster by itself, so most restores would have ended in two logs
  that wait for the operator. Such an entry counts only once a hospital misses it.
- Letting an unconfirmed entry count. Every failover during a commit would then have stalled.

The first version let a restored log replace a disk that had only a roster change more. Hospitals that connected later vetoed, and no disk had their entry any more.
An independent test of the new recovery, by a model, found that. Closed rounds and rosters now order logs with the same work.
A follow-up test, by a model, found that [two roster entries](roster-entry-vetoed-a-log.md) still stopped the rounds.

**Cost.** Reports carry about 200 more bytes. The log's state has two more fields, which earlier releases ignore. One returning disk with
work of its own now stops the rounds, where it was overwritten.

**Tests.** `tests/simulation/test_old_disks.py`, `test_coordinator_with_the_witnessed_entry_ends_the_veto`, and the search from
`with_restored_leader`. Both find the bug when it is planted again (`joiner_drops_its_work`).
