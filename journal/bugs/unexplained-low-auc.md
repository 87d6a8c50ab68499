# One run on the X-rays had an AUC of 0.889

**Found** by a model that read this journal: one of three `real_training` runs had 0.8885, against an advertised 0.92 to 0.93, and [no seed had reproduced it](../decisions/stale-updates.md#what-the-weight-does-not-explain).

**Explanation.** That figure was of round 252 of a job of 600, with lists of 28 of 40 hospitals. The advertised one is of finished jobs with nearly full lists. Simulated jobs of today's code, six per row, on the same splits and noise seeds:

| Listed, margin of `min_participants`, unfinished rounds | Round 120 | Round 252 (range) | Round 600 (range) |
|---|---|---|---|
| 35, 3, 0 | 0.896 | 0.920 (0.905 to 0.934) | 0.928 (0.915 to 0.942) |
| 35, 3, 3 | 0.896 | 0.920 (0.905 to 0.934) | 0.928 (0.914 to 0.942) |
| 28, 5, 0 | 0.838 | 0.892 (0.861 to 0.918) | 0.910 (0.891 to 0.938) |

So training ahead, the first suspect, costs nothing, and 0.889 is typical of short lists in mid-job. Twelve more jobs with short lists, three unfinished rounds and fresh noise had 0.80 to 0.92 at round 252, and 0.86 to 0.93 at the end.
The original run predates the [lower weight of large rosters](roster-weight.md) and was not repeated, so this is the likely cause and no proof.

**No fix in the code.** The noise of a sum is fixed by the patients' epsilon, and its signal falls with the list. A plan that may omit many hospitals also scales every update down, since its sums would otherwise reveal more of one hospital.
A longer step to make up for that [was worse](../decisions/stale-updates.md#what-the-weight-does-not-explain). `docs/training.md` now gives the figures for short lists.
