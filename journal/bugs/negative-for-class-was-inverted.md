# A class "Negative for Pneumonia" counted as pneumonia

**Found by** an independent test of the imports, by a model.

**How it showed.** With `--label pneumonia`, a table with 0 for "Negative for Pneumonia" and 1 for "Typical Appearance" was refused as inverted, although 0.5.0 imports it correctly. The inverted table was accepted.

**Cause.** The check of class indices did not know that wording as a negation, so the name contained the label.

**Fix.** A class name also negates with "negative for", "free of", "excluded" and "ruled out". It remains a list of wordings; a column of findings is not affected.
A later check found that "pneumonia not excluded" then negated too, so that its correct table was refused. "not" or "un" before the suffix now prevents that.

**Tests.** New cases of `test_class_name_that_negates_the_label_agrees_with_0` and `test_class_name_that_negates_the_label_contradicts_1` in `tests/datasets/test_labels.py`.
