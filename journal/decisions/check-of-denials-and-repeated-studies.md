# A check of negated labels, repeated studies and the record of a plug-in's change

By a model that did not write those changes. Each cluster had 12 hospitals as separate processes. The new fix is by that model, and has had no independent check.

## Found

- **Undone:** [joining a job without a further label of an import of 0.5.0](../bugs/further-label-of-an-earlier-import-decided-a-refusal.md) overstated the AUC on a table in CheXpert's layout.
- **Open:** [an evaluation omits the images with a further finding](../bugs/evaluation-omits-hard-negatives.md) of a new import too.
- **Fixed:** [a pair of findings lost its normal negatives](../bugs/pair-of-findings-lost-its-normal-negatives.md).

## What held

| Change | Run | Result |
|---|---|---|
| [A normal image and a negation](../bugs/normal-image-was-negative-for-a-negation.md) | 72 names, and 20 tables with both releases, of which both refuse two | Tables without a negated label have 0.5.0's values. `pneumonia_false`, `negative`, `control` and French or Spanish negations are not recognized |
| The same | 50 spreadsheet variants of one table | 33 gave the same values, and the others an error |
| [A repeated study](../bugs/repeated-study-misses-a-new-import.md) | No change, a killed leader, a restarted hospital, an import before the study | No second job |
| The same | One site's import, alone, before a leader's kill, or before a restart of all coordinators | One new job |
| The same | One coordinator and six hospitals of 0.5.0; all nodes of 0.5.0 | The same, where a new site imports; no second job |
| [The record of a change](../bugs/rate-of-zero-paused-a-job.md) | All hospitals killed before 13 rounds at a rate of 0 | The job finished. The next job read no record of it, and deleted those |
| The same | A damaged record, or a directory in its place | The job paused, as without a record. The directory then failed the next job, with its path in the log |
| Inherited trainer options, short rows | The earlier check's scripts | As expected |

A call right after an import still got the old result, since a hospital looks for imports every 2 s. The manual says "has loaded". One site's import of the same files also starts a second study.
A failed write of the record was tried only in one process, and raised nothing. No cluster had a full or read-only disk, and none counted a negated label.

## Verdicts

- `test_normal_image_is_no_negative_for_the_negation_of_a_finding` is as strict. It still compares all values, and 1 is the right one where it had "missing".
- `test_count_after_a_new_import_gets_no_result_of_an_interrupted_one` is stricter. It failed both when no import and when every call counted as new; the earlier test had no repetition without an import.
- **A pause after first rounds at a rate of 0 is no bug.** Its results equal those of a plug-in that never learns, and those rounds do spend budget on noise. A job of 16 rounds paused after 6, and finished after `job resume`. The manual and the changelog state the rule.
