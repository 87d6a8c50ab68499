# A note that starts with a quoted word was refused

**Found** by an independent test of the import and the plug-ins, by a model. 0.3.0 imported the cell `"old" film` correctly.

**Cause.** The [check for stray quotes](stray-quote-in-a-table.md) parsed every row strictly.

**Fix.** It applies only where quotes may have joined something: to a row of several lines, or one with a separator inside a cell and another cell count than the header's.

**Cost.** None.

**Tests.** `test_note_that_starts_with_a_quotation_is_accepted` and `test_stray_quotes_do_not_swallow_a_label_of_their_row`.
