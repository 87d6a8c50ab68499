# A change of leader loses a round that lacks only witnesses (open)

**Found** by an [independent check](../decisions/check-of-the-save-quorum.md) of the save quorum, by a model.

**Symptom.** Of 11 hospitals with four hubs, two were paused or killed at a round's close, which left nine. `padsum handover` and SIGTERM then abandoned the round after 7 s, although a handover is to lose none.
A failover 9 s after the close lost it too. Before the [save quorum](../decisions/save-quorum.md), such a round was saved at once. No saved round is lost, but the round's key and privacy budget are.

**Cause.** Only the leader's memory has the responses, and the holders end the round at its timeout.

**Fix.** None was implemented, for lack of time. These were considered:

| Option | Objection |
|---|---|
| Save the round at the handover | That is the [old bug](save-awaits-too-few-witnesses.md), which can lose a saved round |
| Let the handover wait | SIGTERM ends after 60 s, and a failover cannot wait. A leader with bad routes would keep the leadership |
| Replicate the responses, or the decoded sum, before the save | It should work, but needs a new log entry |

**Test.** The expected failure `test_round_that_lacks_only_witnesses_outlasts_a_change_of_leader` in `tests/protocol/test_close_witnesses.py`.
