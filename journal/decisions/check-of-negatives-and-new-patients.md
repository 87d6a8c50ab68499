# A check of declared negatives and of new patients

By a model that did not write the two changes, [negatives](../bugs/single-finding-table-gives-false-negatives.md) and [new patients](../bugs/removed-patient-decided-new-patients.md). The new fixes are by that model, and have had no independent check.

## Found and fixed

- [A spreadsheet's syntax gave a second budget](../bugs/spreadsheet-syntax-gave-second-budget.md).
- [One patient decided whether other fractions were refused](../bugs/one-id-decided-a-refusal-of-fractions.md).
- [An extended job exceeded a hospital's epsilon](../bugs/extended-job-exceeded-hospital-epsilon.md).
- A table of `pneumonia` and `no pneumonia` needed `--absent negative`, although each name rules out the other.
- `job start --data` started a job that its own data set refuses, and said that all hospitals were ready. `job wait` then waited without a reason. The start now names the options.

## Is the new refusal as narrow as possible?

Now yes. It needs two labels that do not negate each other, in a column of findings without `--label`, `--absent negative`, a map or a public layout. One patient at a time turns `covid`, `pneumonia` and `normal` into a table
that was read for only one of them, so no record may lift it. The import, `doctor`, `job start`, the refusal and the upgrade's steps name the option.

## What held

- NIH's and CheXpert's layout, with and without `--label`, and tables of classes gave the label arrays of 0.5.0.
- On 13 real hospitals, a job of 0.5.0 went on through an import by 0.5.0, the site's upgrade, and an import of the same files, with nobody left out. After 100 new patients it left out 20, also after a restart.
  With the whole disk from before that import, it left out 53, and refused a further import.
- A job with `*` ran under coordinators and 12 sites of 0.5.0, whose `job list` and `report` read it. Data sets of 0.5.0 joined a job with two labels after the commit.
- Without privacy, 12 hospitals counted 1,729 and 1,102 cases for 1,730 and 1,100, and 2,239 and 2,790 negatives for 2,240 and 2,790. With `--absent negative` at one more site, the last was 2,830, which is exact.
  An evaluation gave AUCs of 0.483 and 0.479; `predict` and the table gave 0.481 and 0.478 for 11 of the sites. That model had learned nothing, so this shows little.

## The changed tests

| Test | Verdict |
|---|---|
| `test_synthesize_check_import_and_split`, `test_counts.py` | Stricter: one more assertion, and one more case |
| `align_cells` and its two users | As strict: the same values, now from a real import |
| The expected failure for unread rows | Stricter: 16 cases with exact values |
| The expected failure for a table of one finding | As strict: the site refuses, whatever its records, and a count has the values that the old test expected |
| The `own label` case, and `assessed_labels="all"` in `test_admission.py` | As strict: the option is now their premise, and another test covers its absence |
| The expected failure for a site's map | Four cases pass; a narrower one remains |
| Rows 40 and 41 in two tests of `test_patients.py` | Stricter: more are left out |
| The expected failure for a removed patient | Stricter: 10 cases with exact rows |
| `test_equal_fractions_say_nothing_if_most_images_have_changed` | Weaker, and rightly: the train split is read while it has cost most |
| `test_record_detects_that_another_spelling_of_an_id_has_moved_its_patient` | As strict for a moved patient. One who stays outside the train split is now left out |
| The planted bug in `test_site_records.py` | The same fault: it drops `earlier` |

But `test_patients.py` still passed with each of three faults: a site that ignores its ledger's costs, one that ignores the logged imports, and a record that does. Two new tests fail with those.

## Imports of 0.5.0

This is a limit. 0.5.0's command imported four tables: a column `mass`; the same 20 rows as findings; and each with one more patient who has `hernia`.
The first two gave the same arrays and manifest, D, and so did the last two, D', apart from the random revision. Take a job with both labels.

1. D' may be a table of two columns, which 0.5.0 accepts. So the site must join, with the 20 rows as negatives for `hernia`.
2. D may be D' without one patient. So the site must join with D too, and with the same values in those rows.
3. D may be a table of one column. Those negatives are then wrong.

So a site refuses ordinary data sets, reports wrong negatives, or lets that patient decide. A count is the same case. `test_import_of_release_0_5_0_needs_each_label_of_the_job` replaces that expected failure.
The proof [does not cover](check-of-patient-ids-and-splits.md#the-proof-about-imports-of-050) a job without that patient's label, whose expected failure is back.

## A finding that only one site's map makes positive

This stays open. Let site B map a word to `pneumonia`, which the job does not list.

- If site A counts all unlisted findings as negative, the case of a translation and that of a subtype differ only in A's records, which may decide no refusal. Refusing both ends the translations of 0.5.0.
- But if A has that word as a column, the two sites' options show the conflict, and a leader could compare them. Or A could store its further findings, and drop those rows' negatives.

So it is not unfixable. Either way needs the sites' maps in the protocol, which was not built.
