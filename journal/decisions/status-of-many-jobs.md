# One verdict for many jobs

**Problem.** The status had one job, one epsilon and one reason for waiting. Its rules read "the job" and "the hospitals". With 32 jobs, one disconnected hospital must not become 32 problems,
and one blocked job must neither look healthy nor make `/health` return 503.

| Question | Chosen | Rejected |
|---|---|---|
| Rules | The same rules run on each job and its cohort. Equal problems merge, and name job numbers only if some job lacks them | A second set of rules for the table of jobs, which would drift from the verdict |
| A blocked job | A warning while another job can save a round | Critical: a study that its sites refuse would page the operator as an outage does |
| The documented top-level fields | They describe `--job`, or else the latest running job. `jobs` adds a summary of each | The whole progress of every job: it has all evaluations and the signed job, and the page polls every 1.5 s |
| Metric labels | `job_number` and `job_name` | `job`, which Prometheus renames to `exported_job`. Names alone are not unique |
| Hospitals that lack links | Found for the active job with the largest cohort | Once per job: it costs about a plan each. A hospital that only a smaller job's plans omit still shows as rarely included |
| Rare inclusion | The last 40 rounds of each job | The log's last 40 rounds, in which every non-member is absent |

With the 32 jobs of `consortium` running, `padsum status` took 0.5 s, nearly all of it the command's own start, and Chromium showed all 32 rows and each job's charts.
