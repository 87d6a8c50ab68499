# The import misread further spellings of a view or an age

**Found** by an independent test of the [previous fix](stated-sex-age-and-view-ignored.md), by a model. The first four rows were regressions of that fix.

| Input | Result | Fix |
|---|---|---|
| A `ViewCodeSequence` whose meaning is `posterior-anterior`, or empty | A frontal image was left out; a lateral one was declared frontal | The code value decides, and the text only for other codes |
| A column `frontal` beside PA or AP in another source | The import failed with "a second view" | Filters refine a general view, as the stored attribute did |
| A table's `Views` of `2` or `PA and LAT` | Every image was left out | In a table, a plural column counts only where it names one view |
| Truncated compressed pixels | The header was lost, so a file of an excluded modality was a problem | The header's reading stops at the pixels again, and keeps their length |
| `lateral` of 0 under `--assume-view lateral` | Recorded as lateral | A 0 rules that view out |
| MIMIC-CXR's `ViewCodeSequence_CodeMeaning`; arrays `projections`, `view_positions` or `view_train` | Lateral images were declared frontal | Read, or refused by name |
| `9.99E+02` months | 83 years | An exponent is expanded before the comparison with the placeholders |
| `AGEATEXAMMONTHS`; an array of `timedelta64[M]` | Months were years | The first needs `--age-unit`; the second has its unit |

**Cause.** The fix had added sources of a view, but the filter still took the first statement as final and any other text as another view.

**Cost.** A MIMIC-CXR image without `ViewPosition` may now have a view. A column under any other name still needs `--view-column`.

**Tests:** `tests/datasets/test_attributes.py`, from `test_view_code_decides_whatever_its_wording` on, and the last of `test_dicom_size.py`.
