# A selected label column was ignored beside a column of findings

**Found** by an independent test of the import, by a model. With `--label pneumonia --label effusion`, a column `diagnosis` and a column `effusion` of 1 and 0, the 1s became 0.
If no diagnosis was an effusion, the error advised `--absent negative`, which made every case 0.

**Cause.** A table has one layout, and `--label` chose the findings unless every label had a column.

**Fix.** The findings must name each case in a column that is named after a selected label, such as `effusion` or `has_effusion`. `--findings-column` overrides that, unless the findings never name the label.
The first fix checked unselected labels too, and so refused the NIH table with Google's adjudicated columns. Merging the two was rejected, since an empty cell or a 0 beside a named finding has no certain meaning.

**Cost.** Such a table needs a column for each label.

**Test.** `test_label_column_that_the_findings_contradict_is_refused`.
