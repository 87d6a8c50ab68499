# Check of the repeated statistic, the copies of refusals and archived last models

By a model that did not write the change. It wrote the two fixes and the two checker changes below, which have had no independent check.

## The proof

Rules 1 to 4 and steps 1 to 5 of [the proof](../../docs/privacy-proofs.md#repeating-the-feature-statistic) were read against the code; no lying leader was run beyond the existing tests. The claim holds:

- The model's digest binds the release. A narrower field gives only a function of the same sum, and the leader cannot choose the task's bound.
- A higher T only raises the quorum. An unlisted holder's confirmation does not count towards it, and a listed site confirms only after its own upload.
- A site's charge for the first upload is never returned, so a repeat in a job with a lower epsilon reveals nothing unpaid.

"P's own round could have revealed that sum" assumed that the stored integers had been sent, and a decision can stop them. [That is fixed](../bugs/repeat-sent-withdrawn-values.md).

## On real processes

| Case | Result |
|---|---|
| The eight scripts that first showed the bugs | Pass, once each |
| A repeat after two sites were added | The statistic of the first 12; `padsum verify` finds no violation |
| A repeat after a refusal, `remove-dataset` or a higher `min_cohort_size` | Was sent; fixed |
| Bundle and data set restored while the leader is killed | The site stays out |
| The same after its clock was set back | [Forgotten; fixed](../bugs/clock-step-forgot-refusal.md) |
| Half of the sites and the coordinators on 0.5.0; a paused site downgraded, resumed and upgraded | Decisions hold, and can be undone |
| The commit, then a restore from before a statistic that 0.5.0 coordinators had saved | The sites supply it |
| An archived last model of 4.8 MB, also after a prune | Arrives. Both attempts to kill the leader during the transfer came too late |

## Verdicts

| Subject | Verdict |
|---|---|
| `test_site_that_has_left_refuses_...` | Stricter. The old one required that a refused job's model is stored, against the manual |
| The simulation's budget check counts identical statistic rounds once | Right, but any other repeat got the cost of the last unrelated upload, which may be 0. It now gets its release's, and a planted error tests that |
| The checks of recorded traffic | They would have reported a valid repeat. They now exempt only the same list with the same integers |
| The noisy upload in `statistics.json` | It breaks no promise: it has no key, its mode is 0600, and it leaves only masked. It outlasts an import and `site leave`, which the manual now says |
| A listed site that is gone, or stored garbage | Open, with expected failures. Neither is shown to be unfixable: holders might attest that they never responded |
| `site.toml` goes back with an old bundle | Open, with an expected failure. A site then sent 16 updates without its required approval. A daemon cannot tell a restored file from an edited one, so a fix needs dated settings |
