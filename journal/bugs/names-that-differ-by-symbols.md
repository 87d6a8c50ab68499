# Findings that differed only by `<` and `>` were merged

**Found** by an independent test of the researcher's tools, by a model. `opacity <3 cm` and `opacity >3 cm` were mapped to two
labels, and both images got both.

**Cause.** Names are compared without their symbols. `1.5 cm` and `15 cm` had one key too.

**Fix.** Two spellings of one key must have the same comparisons and numbers, in the table and the label map together. Keeping the
symbols in the names was rejected: it would rename the labels of existing data sets and jobs.

**Cost.** Such names must be spelled out. Names given to `--label` are not compared.

**Test.** `test_names_that_differ_only_by_symbols_are_not_merged` in `tests/datasets/test_misread_input.py`.
