# The check for inverted classes refused correct imports, and missed two inversions

**Found by** an independent test of that fix, by a model, with 28 sources under this release and 0.5.0.

**How it showed.** 14 correct sources that 0.5.0 accepts were refused, such as `normal` renamed to `healthy`, or `tb_negative` for 0 and `tuberculosis` for 1 with `--label tb`.
`covid_negative` or `not fractured` for 1 passed.

**Cause.** The check used the negations of findings, which are few on purpose. A class has more forms.

**Fix.** `is_opposite` knows those prefixes and suffixes, and the usual names of a normal class. An archive's `normal` still cannot get an unknown name such as `gesund`, which may be a finding; the error names the remedy.

**Rejected.** Any negating word in the name: `non-covid pneumonia` is a pneumonia.

**Tests.** The two `test_class_name_that_negates_*` in `tests/datasets/test_labels.py`, and `test_label_option_renames_the_normal_class` in `tests/datasets/test_importer.py`.
