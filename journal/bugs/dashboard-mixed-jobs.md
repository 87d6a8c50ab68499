# The dashboard mixed the selected job with others

**Found** by an independent test in a browser, by a model.

| What it showed | Cause | Fix |
|---|---|---|
| "Last round ID none" beside a share of 100%; "14 of 14" available and "ready" although two of a cohort of 12 had refused | The page used the status's hospitals, which have their best state in any active job | Its snapshot has each hospital's state and last round in the selected job, and the figure counts that cohort |
| A job that all sites refuse was "on time" | It is late only after a whole interval | The page and `padsum status` say "lacks hospitals" |
| Tiles for all jobs had one job's model age and field width | They predate concurrent jobs | Both moved to the job's tile |
| A finished evaluation had "no evaluation yet" and "model changed" | Every job was taken for a training | The texts follow the kind |
| A hospital that joined after a job had 0.0% in it | The cohort was the current roster | An ended job's history names the first later ID |
| Pausing the shown job switched all figures | The coordinator chose the latest running job anew for each request | The page stays until that job ends or another starts. Pinning the first job for good would freeze an unattended screen |
| The keyboard focus moved to another job | Rows are patched in place by their index | The focus follows the job's ID |
| A report's chart omitted noisy evaluations, and an evaluation's report was wider than a phone | Points without an AUC were filtered; a digest could not wrap | They are marked and counted; text wraps anywhere |

**Tests.** `tests/cluster/test_job_selection.py` and `tests/learning/test_report_page.py`, in Chromium.
