# A column of history beside the findings was refused

**Found** by an independent test of the import and the plug-ins, by a model. 0.3.0 correctly ignored `pneumonia_vaccine` and `indication` beside `diagnosis`.

**Cause.** Any column that named a label counted as a [second source of findings](label-column-beside-findings.md).

**Undone attempt.** A column was ignored if its name had a word for history, vaccination or the indication. That [turned positives into negatives](finding-column-taken-for-history.md).
Accepting all other words was rejected, since `effusion_left` holds cases.

**Decision.** The refusal stays, since a name does not show whether a column describes this image.

**Cost.** Such tables, and an `outcome` of `resolved`, which may deny the finding, need the option that the error names.

**Tests.** `test_error_for_an_ambiguous_column_names_the_option_that_resolves_it` and `test_unrelated_column_of_an_absent_label_needs_the_label_map`.
