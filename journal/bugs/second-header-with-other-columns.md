# Concatenated tables got swapped labels

**Found** by an independent test of the researcher's tools, by a model. Two files with different column orders were joined with
`cat`, and half of the images had swapped labels.

**Cause.** A repeated header was recognized by its key cell alone.

**Fix.** It is skipped only if all cells equal the first header. A row with the key's name, or with the header's names in another
order, is an error. Following the second header was rejected: every reader of the table holds column indexes.

**Cost.** Such a file must be aligned by hand.

**Test.** `test_second_header_with_another_column_order_is_refused` in `tests/datasets/test_misread_input.py`.
