# `--absent` made a label negative beside a column with a similar name

**Found** by an independent test of the researcher's tools, by a model. For the labels `hernia` and `effusion`, a CheXpert table's
error recommended `--absent negative`. Every effusion then became a negative, because its column is `Pleural Effusion`.

**Cause.** Only the layout of names compared unused names with the labels.

**Fix.** In both layouts, a label that never occurs is compared with every unused name, text columns included, and in both
directions: `effusion` also resembles the label `pleural_effusion`.

**Cost.** An unrelated column such as `Pericardial Effusion` now needs an empty label in `--label-map`.

**Test.** `test_absent_label_with_a_similar_name_is_refused` in `tests/datasets/test_misread_input.py`.
