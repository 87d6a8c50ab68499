# A secondary diagnosis was dropped

**Found** by an independent test of the clients, by a model. Beside `diagnosis`, the findings in `secondary diagnosis` became
negatives.

**Cause.** Only columns with a known name counted as findings.

**Fix.** A text column that names a label for which its row is negative is an error. Matching more column names was rejected:
`diagnosis date` would match.

**Cost.** A table with each reader's own text beside the consensus needs `--findings-column`.

**Test.** `test_second_column_of_findings_is_not_dropped` in `tests/datasets/test_misread_input.py`.
