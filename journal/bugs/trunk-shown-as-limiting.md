# A trunk was shown as limiting while it delayed nothing

**Found by** an independent test of the dashboard in a browser, by a model.

**How it showed.** "Limited by trunk" stayed while no job ran, or while all were on time. While a trunk did limit, its links looked full and fast.

**Cause.** The status named the groups with the highest past usage, whether or not a round waited for them. The grid showed each link's own pool.

**Fix.** Only the pools of a job that has recently waited for key count, and of a paced one only if it is late. The dashboard shows a link of a limiting group with at most an equal part of that group's stock and rate.

**What remained.** A trunk of 20 B/s left a hospital with 4 uploads against another's 14, while the job was on time. No round waited, so nothing named the trunk.
That was [fixed later](trunk-that-excludes-was-not-named.md).

**Tests.** `tests/scheduling/test_planner_limits.py`, `tests/cluster/test_job_selection.py`.
