# A table of one finding gave false negatives

**Found by** independent checks of the imports, by a model. On real processes, a site with a `pneumonia`/`normal` table joined a job with `consolidation` too, and its trainer got every case as negative for that. With `--label pneumonia` the site refused the job.

**Cause.** Since [no patient may decide a refusal](one-patient-decided-a-refusal.md), an import without `--label` counted as complete readings. 0.5.0 refused the job, since the labels differed.
The number of findings is not the cause: a table of `covid`, `pneumonia` and `normal` did the same in a job with `effusion`.

**Why an option must decide.** Adding one patient at a time turns that table into complete readings of all of the job's labels. No step may change the refusal or another row, so without an option both get the same treatment.

| Option | Fault |
|---|---|
| An absent label is missing in rows with a finding | One patient with that label changes all those rows, which the noise does not hide |
| A table of one finding keeps its labels fixed | One patient decides a refusal again |
| No row with a finding has negatives | Complete readings silently lose most of theirs, and a table without `normal` all |
| The import refuses a table of one finding | The commonest table needs an option, and one of two findings stays wrong |
| The import refuses rare findings, and the others are fixed labels | Neighbouring imports agree, but a refusal still tells no case from a few |
| The import always requires an option | Right, but it also breaks jobs with one label and counts, which need none |
| **A job with several labels requires the option** | Chosen |

**Fix.** A finding rules out a label that its cell does not name only if the import declares that: by `--label`, `--absent negative`, a target of `--label-map`, or a public layout. Otherwise the site refuses every training or evaluation job with several labels,
in a text that names the options. A job with one label takes negatives only from `normal` and negations, as before, and a count now does too. Every table imports with the same values.
The import's summary and `doctor` announce the refusal. A job of 0.5.0 that the site has joined goes on, and so do data sets that 0.5.0 has imported.

**Cost.** Complete readings in a site's own layout, imported without `--label`, need `--absent negative` for a job that 0.5.0 would have run.

**Checked** on 13 real hospitals: the site joined before the fix and refused after it, with and without one patient who has `consolidation`. It joined with `--absent negative`, and in a job with one label.

**Tests.** `test_case_is_negative_for_no_other_label_unless_the_import_declares_that` and `test_count_has_no_case_as_negative_for_an_undeclared_label`.
