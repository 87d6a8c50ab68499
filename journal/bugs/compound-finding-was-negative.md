# `bronchopneumonia` was a negative for pneumonia

**Found** by an independent test of the import, by a model. So were `ViralPneumonia`, and `viral pneumonia` in a second column of diagnoses.

**Cause.** The check for names that contain a label compared whole words, and that of a second column exact names.

**Fix.** Both use one rule, which finds a label of five or more letters inside a word too. Shorter labels occur by chance, as `mass` does in `massive`. Variants count only in columns that are named like findings,
since an indication such as "rule out pneumonia" asserts nothing.

**Cost.** Such tables need `--label-map`, also for an unrelated word such as `lymphedema`.

**Tests.** `test_compound_word_that_contains_a_label_is_refused` and `test_variant_of_a_label_in_a_second_column_of_findings_is_refused`.
