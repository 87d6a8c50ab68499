# `normal?` was a certain positive

**Found** by an independent test of the researcher's tools, by a model. It was positive for `normal` and negative for every
finding. `pneumonia|pneumonia?` was missing.

**Cause.** The code of a name for no finding was discarded, and the last mention of a finding won.

**Fix.** `normal?` is uncertain, and leaves the other labels missing. Making them uncertain would have made them all positive
under `--uncertain positive`. A certain mention wins.

**Cost.** None.

**Test.** `test_question_mark_is_uncertain_unless_the_finding_is_also_stated` in `tests/datasets/test_misread_input.py`.
