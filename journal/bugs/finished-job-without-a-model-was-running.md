# A finished job without a reachable model was listed as running

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** While no reachable coordinator had the checkpoint of an earlier, finished job, `padsum job list` showed it as "running 22/?".
Commands without `--job` then failed with "2 jobs are unfinished".

**Cause.** The job index compared the round count with the planned one, which it read only from a model. A saved `jobs.json` hid that.

**Fix.** The index also takes the end from the entry of the last round, and from the summary in a job's change, such as an extension.

**Test.** `tests/coordinator/test_archive.py`.
