# `pneumonia; ruled out` was a positive

**Found** by an independent test of the import, by a model. So were `pneumonia, not seen` and `pneumonia, none`.

**Cause.** The cell was split into two findings. Only five words after a comma counted as a negation.

**Fix.** An item that is nothing but a negation is refused beside a finding, after any separator and in a list.

**Cost.** A table that fills a list with `none` must drop it.

**Test.** `test_negation_that_is_an_item_of_its_own_is_refused`.
