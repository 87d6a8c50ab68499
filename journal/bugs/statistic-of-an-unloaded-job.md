# After a restart, a waiting job gave up on a statistic that was about to be saved

**Found by** an independent test of the hospital, by a model.

**How it showed.** All coordinators restarted during one job's closed centering round. That job got the statistic, and a second one, whose smaller model had loaded first, trained unwhitened to its end.

**Cause.** The leader looked for a release in progress only among the jobs whose model it had loaded. The sites had released, so they reported no weight, and the second job ended its attempt at once.

**Fix.** In the first `rounds.timeout_s` of a term, a release also waits for each inherited job that has a closed round and is not loaded yet. The bound keeps a lost model from stopping other jobs.
Holders have dropped that round's pads by then, and the sites [restore the statistic](lost-feature-statistic.md).

**Cost.** A first job may wait that long after a failover. **Test.** `test_a_release_awaits_an_inherited_job_whose_model_is_still_being_loaded`.
