# The check of short rows refused ordinary tables, and a class `non_...` hid an inversion

**Found by** an independent test of [those](short-row-shifted-its-values.md) [fixes](class-check-refused-synonyms.md), by a model, with `padsum data check` of this release and 0.5.0.

**How it showed.** Six tables that omit a last empty cell were refused, although 0.5.0 reads them correctly: one note was `n/a` or `uncertain`, one sex `unknown`, one age 1, or one box began at `x` = 0.
A table with `normal` for 1 passed with `--label non_covid_pneumonia`.

**Cause.** One cell that reads as a label's code made its column one to which any label could belong. Every name after `non_` counted as a normal class.

**Fix.** A code fits a column only if at least half of that column's values are codes; blank and unknown ones do not count. `non_` names a normal class only before one word, which a number may follow.

**Cost.** Under `file,mass,age`, an infant's row without its label is read as a mass, as it was in every table without a second infant.

**Tests.** `test_short_row_may_omit_its_trailing_empty_cells` and `test_class_name_that_negates_the_label_contradicts_1` in `tests/datasets/test_labels.py`.
