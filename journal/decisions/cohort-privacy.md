# Differences between cohorts

**Problem.** Two sums whose lists differ by one site reveal it. With cohorts and named data sets, honest operators can cause that.

## The feature statistic

A quorum of more than (N + T) / 2 allows one release per cohort, but two cohorts that differ by two sites can each reach it.

| Option | Verdict |
|---|---|
| Always release from the whole roster | Sites outside the cohort have not seen the job, and may lack its data set |
| Bind a site to the cohort of its first upload | A first job that fails would leave all other cohorts unwhitened for good |
| **A quorum of (N + T + 5) / 2** | Every linear combination of releases covers 5 honest sites, and a difference 10 (`protocol/releases.py`). 40 sites with T = 4 need 25 confirmations instead of 23 |

Concurrent first jobs would void each other's uploads, since a site confirms only its last one. The leader opens one release at a time, and commits the result into the other jobs.
Keeping the others queued was rejected: a paused first job would block them.

The key first included the data set's name. The commonest second data set has the same images with other labels, and a site cannot detect all overlap. So the key is the backbone alone.
Test AUC of 40 hospitals by the statistic's origin, synthetic cohorts, mean of 4 seeds (`benchmarks/reused_statistic.py`):

| Labels | Own | 24 hospitals | 14 hospitals | Mean shifted by one deviation | Permuted features | None |
|---|---|---|---|---|---|---|
| 1 | 0.839 | 0.828 | 0.816 | 0.824 | 0.748 | 0.813 |
| 14 | 0.848 | 0.848 | 0.842 | 0.832 | 0.755 | 0.824 |

A related statistic is no worse than none, but an unrelated one is. Two real data sets were not compared.

## Training sums

| Option | Verdict |
|---|---|
| A minimum difference between all cohorts | Rejected. It forbids "everybody but the site without the data", while that site's refusal gives the same lists. Three cohorts defeat it. The measured correlation is 0.14 to 0.33, below the 0.22 to 0.58 of lying coordinators in one job |
| That minimum for jobs without privacy | Chosen, at 10: there the difference is exact. The exposed site never sees the other job, so the common members refuse |
| Weights by the roster's size | Rejected: 16 of 40 sites would train at a weight of 0.32 |
| A default `min_cohort_size` above `min_participants` | Rejected: a federation of that size is allowed, and reveals as much |
