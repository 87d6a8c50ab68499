# A DICOM file with `Rows` and `Columns` swapped is imported sheared

**Found** by an independent test of the import and the plug-ins, by a model. Uncompressed and RLE images had a correlation of 0.33 with the true one.

**Cause.** The [size check](dicom-width-with-rle-or-border.md) starts from the length of the pixel data, which the swap does not change.

**Still open.** Only a heuristic on the pixels could find it. None was added, since it could refuse valid images.

**Test.** The expected failure `test_dicom_file_with_swapped_rows_and_columns_is_refused`.
