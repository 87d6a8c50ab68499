# A stray quote split a cell, and positives became negatives

**Found** by an independent test of the import and the plug-ins, by a model. Six tables with cells such as `"[\"effusion\",\"mass\"]"` were imported without an error, and lost half of a label's positives.

**Cause.** A regression from the [attempt to accept quoted words](quoted-word-refused.md), which assumed that stray quotes only join cells. They also split them, and an empty surplus cell hides the shift.

**Fix.** The attempt is undone. Another rule on cell counts was rejected, since spare commas give a damaged row any count.

**Cost.** A note such as `"old" film` is refused again.

**Test.** `test_stray_quotes_are_refused_at_any_cell_count`.
