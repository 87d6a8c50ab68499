# Queued jobs stayed queued beside free slots

**Found by** an independent test under load, by a model.

**How it showed.** 400 jobs were started before any had computed the feature statistic. Once the first 128 had finished, one queued job started every 5 s.
123 slots stayed empty, while the status was healthy and called 244 jobs "queued until another ends". 0.5.0 has the same fault.

**Cause.** A job without a statistic looks for one in the stored jobs' last models, the latest job first. The whole queue came before the source, so each start read every queued model.
Before the statistic existed, each `job start` read all earlier jobs' models too.

**Fix.** The search skips the jobs whose model in the leader's memory has no statistic. Ordering the jobs by their saved rounds would have left the search as long while no job has one.

**Cost.** None. Filling 8 slots from a queue of 40 jobs with 4 million parameters took 13 s before, and takes 3 s.

**Test.** `test_start_reads_no_model_of_the_queued_jobs_without_a_statistic`.
