# A secondary diagnosis was dropped

**Found** by an independent test of the clients, by a model. Beside `diagnosis`, the findings in `secondary diagnosis` became
negatives.

**Cause.** Only columns with a known name counted as findings.

**Fix.** A text column that names a label for which its row is negative is an error. Matching more column names was rejected:
`diagnosis date` would match.

**Cost.** A table with each reader's own text beside the consensus needs `--findings-column`.

**Test.** `test_second_column_of_findings_is_not_dropped` in `tests/datasets/test_misread_input.py`.

**A regression.** An independent test of the fix, by a model, found that it refused PadChest with `--label normal`: the column by
sentence calls other parts of an abnormal image normal. "Normal" is no finding that could be dropped, so it is now not compared
(`test_normal_in_a_second_column_contradicts_no_finding`).
