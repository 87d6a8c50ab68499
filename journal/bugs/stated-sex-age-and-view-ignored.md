# The import ignored what a file said about sex, age and view

**Found** by an independent test of the import, by a model.

| Input | Result |
|---|---|
| An `.npz` with lateral images in `view`, and `--assume-view frontal` | All were kept, and the data set was recorded as frontal |
| A column `Age (months)` | Read as years, so four of five children were adults |
| `000Y` in a table | An age of 0, in place of the one from DICOM's dates |
| A sex of `other`, or a view of `oblique` | Replaced by DICOM's value |

**Cause.** Tables, archives and DICOM headers each had their own reading. Only tables were filtered by view, only DICOM knew the placeholder, and only cells could have a unit.
One code stood for both "says nothing" and "says something that is in no group", so the next source filled in both.

**Fix.** Tables and archives find their columns with one function, which also reads the unit from a column's name or from a column of units. One parser knows the placeholders.
A stated value is never replaced: `frontal` can only become PA or AP. An archive is filtered like a directory, and a note lists its unused arrays.
The search for the same mistake found three more: `ViewCodeSequence` and a column `lateral` of 1 and 0 were ignored under `--assume-view`, and `12,345` days were 12 days.

A list of units cannot be complete, so an unknown word in brackets needs `--age-unit`. A plain 0 can be an infant or a placeholder. It is unknown only if another source gives over one year.

**Cost.** An unreadable cell no longer falls back on DICOM, as the note had always claimed.

**Tests:** `tests/datasets/test_attributes.py`, from `test_age_column_is_found_and_read_in_the_unit_of_its_name` on.
