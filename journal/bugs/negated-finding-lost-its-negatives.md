# A table with "no pneumonia" gave a job only its cases

**Found by** an independent check of the fixes to the sites' refusals, by a model, in a unit test.

**How it showed.** Without `--label`, the values `pneumonia` and `no pneumonia` import as two labels. 0.5.0 had refused a job for `pneumonia` alone. The site now joined it without any negative, which skews the model and its evaluation.

**Cause.** [A further finding removes a row's negatives](one-patient-decided-a-refusal.md), and a label's negation counted as one.

**Fix.** A negation keeps the negative of its own label, as in an import with `--label`. Each row still decides only its own values.

**Test.** `test_negation_of_a_label_is_negative_for_only_that_label` in `tests/datasets/test_label_alignment.py`.
