# Unlabelled images became positive for class 0

**Found** by an independent test of the researcher's tools, by a model. An `.npz` file had class indices with NaN, and `--blank
negative` was given.

**Cause.** The policy replaced NaN by 0 before the indices were expanded.

**Fix.** The policy applies after the expansion, and `positive` is refused, since it names no class. A column of two classes that
has no 0 writes class 0 as -1 or NaN; it imported correctly, and keeps its values.

**Cost.** None.

**Test.** `test_image_without_a_class_index_is_in_no_class` in `tests/datasets/test_misread_input.py`.
