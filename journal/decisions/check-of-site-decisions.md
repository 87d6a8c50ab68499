# A check of the later fixes to a site's decisions, imports and results

By a model that did not write the change. The trials ran on real processes, once each.

## Found

| Fault | State |
|---|---|
| A site was paused in all rounds of job 2, and stored its models. After that job's end, `export` wrote job 1's model, although `job list` had both. Release 0.5.0 does the same | Open, with an expected failure. The site's status drops an ended job that has never listed it, and a job that a recovery has lost looks the same there |
| [The new error for a current job without a model](../bugs/site-commands-took-earlier-job.md) lasts beyond that job's end, so it stops scripts that 0.5.0 ran. It had no upgrade step | The step is added |

## What held

| Trial | Result |
|---|---|
| A site refuses the job of a lost statistic, or removes its data set, and later undoes that | The second job trains unwhitened, and the third gets the repeat |
| The original scripts for a higher `min_cohort_size`, a clock that is set back, and a late old bundle | None shows its bug |
| The manual's `export`, `history`, `job list`, `site sent` and `site review` after a finished job, a departure, an outage, and a job outside the cohort | Each takes the job that 0.5.0 takes |
| The manual's rehearsal, with a site's refusal, approval, pause, data sets, `personalize` and `leave` | Every command succeeds |
| `job resume` of a stopped job whose epsilon was lowered to 6 | It names epsilon 6 and revision 1, and the printed commands start a job of epsilon 6 |
| DICOM imports on the caches of 0.1.0, 0.4.0 and 0.5.0 | They open, and no file of the data set has a patient ID |
| A new export with a new backbone | The right IDs pass. Permuted ones are refused, also after lossless compression |
| The new tests of the clock, the lost budget, the pixels, the default job and the search path, without their fixes | They fail |

The digest of the pixels has no header field, and stays in the owner-only cache. It lets a reader confirm an image that they already have, as that row's features do.

## Changed tests

| Test | Verdict |
|---|---|
| `test_new_pseudonyms_in_dicom_headers_are_refused_with_another_backbone` | Stricter. The case without a cache keeps the earlier error and both assertions, and the other demands the count of changed IDs |
| `test_module_on_the_search_path_may_extend_it` | Stricter. The earlier case now follows a library's import, and the new one fails without the fix |
| The simulation's cost of a repeat | Right. It had the cost of an unrelated upload, and a repeat with other integers is still found |
| The traffic checks of the noise and of one statistic | As strict for anything but a repeat with the same list and the same integers, which has the same sum |
| The traffic check of the ledgers | Weaker in one case, by reading. A repeat has no cost there, since a later job may have a lower epsilon. So if the final log lacks the first round, and a site has lost its ledger since, nothing requires the statistic's cost of that site |
