# A finding with a row in the map still became a wrong negative

**Found** by an independent test of the [previous fix](unconfirmed-negatives.md), by a model.

- A job had `consolidation,pneumonia`, and a site `Konsolidierung,consolidation`. The site trained in all rounds, with those images as negatives.
- The import asked for a row for `COVID-19` in a secondary diagnosis. With `COVID-19,pneumonia?` or `not assessed`, it stored a negative.

**Cause.** A site compared only the sources of its map with the job's, and a map is applied once. For a second column, any row ended the check, but none was applied.

**Fix.** A site refuses a job that gives the target of one of its rows a label that the row's source lacks. That reads only options. A second column of findings, also `2nd diagnosis`, makes labels missing as the map says.

**Cost.** Such a site needs one more row, which the refusal names.

**Tests:** `test_translation_of_a_source_of_the_job_needs_its_labels` and the one before it, in `tests/datasets/test_negatives.py`.
