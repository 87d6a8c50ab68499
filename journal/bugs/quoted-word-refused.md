# A note that starts with a quoted word was refused

**Found** by an independent test of the import and the plug-ins, by a model. 0.3.0 imported the cell `"old" film` correctly.

**Cause.** The [check for stray quotes](stray-quote-in-a-table.md) parsed every row strictly.

**Undone attempt.** The check applied only to a row of several lines, or one with a separator inside a cell and another cell count than the header's.
That [turned positives into negatives](stray-quote-split-a-cell.md).

**Decision.** Every row is parsed strictly, since a wrong label is far worse than a refusal. The error says how to quote the cell.

**Cost.** Such a note must be written `"""old"" film"`, as spreadsheets do.

**Tests.** `test_doubled_quotes_in_a_quoted_cell_are_accepted` and `test_stray_quotes_do_not_swallow_a_label_of_their_row`.
