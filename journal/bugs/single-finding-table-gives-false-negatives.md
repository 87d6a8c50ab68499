# A table of one finding gives false negatives (open)

**Found by** independent checks of the imports, by a model. On real processes, a site with a `pneumonia`/`normal` table joined a job with `consolidation` too, and its trainer got every case as negative for that. With `--label pneumonia` the site refused the job.

**Cause.** Since [no patient may decide a refusal](one-patient-decided-a-refusal.md), an import without `--label` counts as complete readings. 0.5.0 refused the job, since the labels differed.

**Why it is open.** Only the records tell such a table from complete readings with one finding. These options were considered, and none was built:

| Option | Fault |
|---|---|
| An absent label is missing in rows with a finding | One patient with that label changes all those rows, which the noise does not hide |
| A table of one finding keeps its labels fixed | One patient decides a refusal again. That bug leaks, while this one biases a model |
| No row with a finding has negatives | Complete readings lose most of theirs |
| The import requires `--label` or an option that states complete readings | Right for both, but it breaks every such import command of 0.5.0. It is the likeliest fix |

**Test.** `test_case_of_the_only_finding_is_not_negative_for_other_labels` is an expected failure.
