# "Non-COVID pneumonia" was a negative for pneumonia

**Found** by an independent test of the researcher's tools, by a model. With `--label pneumonia` it was imported as negative,
where `COVID pneumonia` was refused. Another independent test, by a model, found the same for `no effusion + pneumothorax`.

**Cause.** Every name that started with `no`, `non` or `not` was exempt from the comparison with the labels.

**Fix.** Only the negation of exactly that label is exempt. A list of conjunctions was rejected, because `no change in effusion`
has none.

**Cost.** `no pleural effusion` beside the label `effusion` was read correctly, and now needs a row in `--label-map`.

**Test.** `test_negation_of_something_else_is_refused` in `tests/datasets/test_misread_input.py`.
