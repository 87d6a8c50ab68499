# One enrolment let an old log pass

**Found** by a model that checked a proof that no fix exists, and shown on real processes.

**Symptom.** 2 of 12 hospitals were down. A 13th was enrolled, and saved 16 rounds with the other 10. The coordinators returned from earlier snapshots, and those 2 verified the log.
It accepted a job update. When a current disk returned, only `padsum recover` could go on, with the loss of one side.

**Cause.** The witnesses' quorum assumes that every round has `min_participants` members of the old log's roster. The proof showed that the old log cannot detect a later enrolment, but took for granted that such a round may run.
It also assumed a round of only new members, where one suffices.

**Fix.** The first round after an enrolment waits until `min_participants` earlier hospitals have reported the roster, as a growth to five coordinators does. The leader finds them by reading back to the last closed round, so the log has no new field.

| Option | Verdict |
|---|---|
| Refuse `member add` until then | Enrolments before the hospitals' first start are ordinary |
| Take the earlier hospitals from the jobs' participants | A hospital that has always been absent would count as new |
| Also await removed hospitals | Replacing 2 of 12 that are gone would need `--accept-log`. [That case stays a limit](../../docs/replication-proofs.md#what-witnesses-cannot-show) |

**Cost.** An enrolment no longer restarts rounds that wait for absent hospitals, unless those are removed, or the operator runs `padsum recover --accept-log`. A change of leader before the first round forgets that command. A leader of 0.5.0 does not wait.

**Tests.** `test_first_round_after_an_enrolment_awaits_a_round_of_earlier_hospitals` and `test_replacement_of_absent_hospitals_needs_no_operator`.
