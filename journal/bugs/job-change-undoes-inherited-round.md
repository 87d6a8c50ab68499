# A job update at a new leader removed a saved round from the model

An independent test of the replicated log, by a model, filled the leader's disk while `padsum job update` waited for a closed round.
The command repeated its request at the new leader, whose reads took 0.7 s, and exited with 0. Two saved rounds then had the same
round count, and no later model included the first. A faster update failed instead with "JobChanged cannot be appended".

`Leader.is_job_idle` looked only at the rounds in the leader's memory, and a leader inherits a job's closed rounds only once it has
loaded that job's model. So the update found the job idle, read the model from before the round, and committed it after the round
had been saved. A stop had the same race, and a pause was confirmed before the round's save.

A job is now idle only if the log has no closed round of it either. `LeaderTerm.quiesce_job`, which every change of a model or
status uses, first waits for the model if there is such a round. If the model fails to load, the round can never end:

| Change | Then |
|---|---|
| Pause, stop, roster change | Abandons the round. Before, a pause left it active, and only a lost blob was handled |
| Update, resumption | Fails with the error of the load, and leaves the round, since it could not help anyway |

The cost is that a pause of a job with an inherited round waits for that job's model.

Tests: `test_change_follows_the_inherited_round_of_a_job_that_is_still_loading` and
`test_only_a_pause_or_stop_abandons_the_inherited_round_of_a_job_that_fails_to_load` in `tests/coordinator/test_job_control.py`.
