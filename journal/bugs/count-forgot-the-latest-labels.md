# The 33rd count in a row took the default labels

**Found by** an independent test of the clients and connectors, by a model, on 12 hospitals.

**How it showed.** After a job for `effusion` and 32 counts, `job count` counted `pneumonia`, without that job's label policy, map and views.

**Cause and fix.** `fetch_example_job` read only the last 32 jobs. It now reads back to the latest other job, at one small model per count.

**Test.** `test_count_takes_the_labels_of_the_latest_other_job_after_many_counts` in `tests/operations/test_inherited_settings.py`.
