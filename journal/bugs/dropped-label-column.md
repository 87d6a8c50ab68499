# A label column whose cells were all invalid was dropped

This journal had admitted it, and a model that read the journal listed it as a bug. A column `Pneumonia` with `pos` and `neg` has no 0 or 1, so it counted as free
text, with only a note. A column that is named after one of the 14 NIH findings or a source of the label map is now read, and its first invalid cell stops the import.
`--label` selects the other columns. A column with any other name cannot be told from free text, and still gets the note.
Test: `test_column_of_a_known_finding_is_not_dropped_for_its_invalid_cells`.
