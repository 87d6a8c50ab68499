# The way back stalled, and readmitted a removed hospital

**Found by** an independent test of the operator's tools, by a model, which followed the changelog on the earlier releases.

| Symptom | Cause | Corrected step |
|---|---|---|
| No round was saved again | The stopped coordinator was one that the backup's log had excluded. The other two counted as complete, so `recover` skipped no round IDs. | Leave the coordinator stopped that led at the backup, which always votes. |
| With 0.1.0, a removed hospital was a member again | The restored log has the old roster, and hospitals of that release offer no newer one. | Run `padsum member publish` before the hospitals start. |

Only the steps could change, because the earlier release runs them. Both cases were repeated with the corrected steps on
real processes of 0.2.0 and 0.1.0: rounds resumed, and the removed hospital stayed out. The suite has no test of these
two cases; `tests/released/test_upgrade.py` covers the plain way back.

## Accepted limits

An independent test by a model ran `padsum limits --accept` and then took the way back. The earlier release refused `limits.toml`,
which had gained `min_training_s` and `former_hospital_ids`. That file exists only for earlier releases, so it now omits the first,
and the second while it is empty. Test: `test_accepted_limits_add_no_key_that_an_earlier_release_refuses`.

By the same reasoning, `consent.json` omits a job's `views` and `label_map`, which 0.3.0 would refuse. `site review` still shows them.

## A site that was down throughout

An independent test by a model added an operator, took the way back, changed the roster under 0.3.0, and upgraded again. A site that had
been down since the first upgrade refused the roster as a fork, because 0.3.0 had signed it without the key record. Accepting rosters
without a record would also accept real forks. The authority now keeps its last roster with a record in `recorded-roster.json`, which
0.3.0 leaves alone. Its next roster has that record again, and `member publish` signs one if need be. The cost is that command after
a second upgrade. Test: `test_publish_restores_the_key_record_that_an_earlier_release_has_dropped`.
