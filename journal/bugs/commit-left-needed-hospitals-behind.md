# The commit of a cluster version left needed hospitals behind

**Found by** an independent test of the upgrade from 0.5.0, by a model. With 12 of 14 hospitals upgraded, `cluster-version --commit --leave-behind` succeeded, and no further round was saved.
The other two were two of the three hubs, or were in the job's cohort of 12. A commit cannot be undone.

**Cause.** The command compared only the whole roster with `min_participants`.

**Fix.** It also counts the remaining hubs, and the remaining members of each unfinished job's cohort, and names the hospitals that are needed.
It does not know which links key devices have, apart from the hubs.

**Tests.** `test_commit_leaves_enough_hubs` and `test_commit_leaves_enough_of_each_unfinished_cohort`.
