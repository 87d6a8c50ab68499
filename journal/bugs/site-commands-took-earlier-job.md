# A site's commands took an earlier job than its current one

**Found by** an independent test of a site's commands, by a model, and repeated on real processes by another.

**How it showed.** Job 1 had finished, and job 2 awaited the site's approval. Without `--job`, `export`, `history` and `site personalize` took job 1, with exit code 0.

**Cause.** The default is chosen among the stored models. If none was of the current job, the choice fell back to all of them, before the check that has the error for this case.

**Fix.** That check now runs first. Its error names the current job, and `--job`.

**Cost.** A script that exports at a site after a job that the site has refused needs `--job`. Of several unfinished jobs, the only one with a stored model is still the default.

**Test.** `test_default_job_is_no_earlier_one_while_the_current_job_has_no_model` in `tests/hospital/test_stored_models.py`.

## At a paused site

A further check, by a model, found the same at a site that was paused in all rounds of the latest job. The leader stops serving an ended job to such a site, which then dropped it from its status.
It now keeps the latest job there if the log has that as ended, and an earlier one remains. A job that a recovery has lost is not in the log, and is still dropped.
Test: `test_default_job_is_the_latest_although_no_round_has_listed_the_site`.
