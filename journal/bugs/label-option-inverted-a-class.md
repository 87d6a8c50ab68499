# `--label` inverted a class

**Found by** an independent test of the clients and connectors, by a model, with `padsum data import`.

**How it showed.** A table with `label,label_name`, `0,covid` and `1,normal`, as alphabetical numbering gives it, imported with `--label covid` and every value inverted.
An archive with the classes `normal` and `pneumonia`, imported with a job's `--label effusion --label pneumonia`, gave each normal image an effusion. Both exited with 0 and without a note.
An archive with names or IDs as UTF-8 bytes ended in a traceback.

**Cause.** `--label` renames a single column such as `label`, and an archive's labels, whatever the source says about their meaning.

**Fix.** The import refuses the table if a text column or the images' directories have the label only for 0, or "normal" only for 1. A row in `--label-map` overrides that.
It refuses to rename an archive's "normal" to a finding, or a name to its negation. `read_array` decodes bytes.

**Wrong guess.** The first rule was symmetric, and refused to rename `healthy` to `normal`. A table without any class name still cannot be checked.

**Tests.** `test_class_indices_must_agree_with_the_names_beside_them` in `tests/datasets/test_labels.py`; `test_label_option_cannot_rename_a_label_to_its_opposite` and `test_archive_may_store_texts_as_bytes` in `tests/datasets/test_importer.py`.
