# The row `pneumonia,0` was a positive

**Found** by an independent test of the import, by a model. It took the header `finding,confirmed`, one row per image, and `--label`.

**Cause.** Beside a column of findings, a column of 1 and 0 counted as unrelated unless it had one of nine names.

**Fix.** The table is ambiguous under more such names, and under any name if all rows have the same finding. A text such as "ruled out" in such a column is refused too. Refusing every such table was rejected: a column such as `smoker` beside a diagnosis
is common, and imports correctly. Nothing but the name tells the two apart.

**Cost.** Such tables need `--findings-column`.

**Tests.** `test_column_that_may_say_whether_a_finding_is_present_is_refused` and `test_negation_in_other_words_is_refused`.
