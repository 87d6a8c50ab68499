# Rows for `test/1.png` labelled `train/1.png`

**Found** by an independent test of the clients, by a model. Importing `train/` with a table for both directories joined the
findings of unrelated images.

**Cause.** Leading directories of a row's path were dropped without comparing them between rows.

**Fix.** Two paths that match one image and differ in a directory are an error.

**Cost.** A row of another directory is still taken if it is the only one with that file name.

**Test.** `test_rows_of_another_directory_label_no_image` in `tests/datasets/test_misread_input.py`.
