# The report omitted abandoned rounds

**Found by** an independent test of the clients, by a model. After an abandoned round and `job stop`, the report said epsilon 1.05, and the status 1.08.

**Cause.** A model charges abandoned rounds with the next saved one. Only the status added the log's count; the report, a backup and the dashboard's chart read the model alone.

**Fix.** A job change records the log's count of closed rounds in the model, and every reader's cost includes them. Charging them at once would count them twice after `job resume`, since the next round also charges the gap in the round IDs.

**Cost.** One field in the model. A version of a running job still has the cost at the time when it was saved.

**Test.** `test_model_of_a_halted_job_has_the_epsilon_of_its_abandoned_rounds`.
