# A job without a model stayed current at the sites

**Found by** two independent tests, of the operator's tools and of the history, by models.

**How it showed.** After `recover --discard-job`, or `job stop` of a job whose model was lost, every site showed that job as running, also after restarts.
`export BUNDLE` and `site personalize` took its half-trained model instead of that of the later, finished job.

**Cause.** A site learned a job's status only from an offer or a version, and the leader builds both from the model. It listed the job as still loading for good.

**Fix.** A site shows a job as stopped once the log's costs of it are closed or lost, unless it has finished. Every leader sends those without a model, also one of 0.5.0.

The leader could instead have removed the job. It cannot tell a lost model from one that is loading, though, so sites would drop and fetch their stopped jobs
at every change of leader. `JobRemoved` also does not reach the stored status of a restarted site.

**Cost.** A site that has missed a job's last round can show it as stopped until its offer arrives, and then as finished. If that model is lost, it stays stopped.

**Test.** `test_job_without_a_further_offer_stops_with_its_costs` in `tests/hospital/test_ended_jobs.py`.
