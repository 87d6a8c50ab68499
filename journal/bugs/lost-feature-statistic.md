# One outage or restore lost the feature statistic for all later jobs

**Found by** an independent test of the admitted limits, by a model. The README had listed it as a limit.

**How it showed.** The coordinators lost power for 45 s after the sites had confirmed the centering round's list. That job and every later one trained unwhitened.
So did all jobs after a restore from a backup that was older than the statistic, although every site still had it in a model.

**Cause.** A site recorded that it had released its values, and kept neither them nor the list. Holders drop their pads after `rounds.timeout_s`, so nothing could finish the round.

**Fix.** Sites send the statistic from their own models, or [repeat the same sum](../decisions/repeated-statistic.md) under new pads.

**Cost.** One more fsync before the centering upload, which now always runs in a thread. `statistics.json` holds the noisy upload: 16 KB or more, 78 KB for the whole matrix of 384 features, and a third more as text.
A repeat is charged to its job like a new statistic. While a listed site is down and no model has the statistic, each new job waits one `rounds.timeout_s` for it.

**Tests.** `tests/simulation/test_lost_statistic.py` and `tests/learning/feature_statistic/test_repeats.py`. The simulation's budget check now counts two rounds as one release if they have the same list and the same integers.

**Open.** A round that no site has a result of, and whose listed site never returns, or has sent garbage on purpose. [Any other list is a second sum](../decisions/repeated-statistic.md#a-spoiled-upload-or-a-site-that-is-gone).
