# The modality column overrode DICOM

**Found** by an independent test of the researcher's tools, by a model. `--modality DX` left out DX files whose row said `X-ray`.

**Cause.** The column excluded an image before its file was read.

**Fix.** A DICOM file's header is read before the column can exclude it. Decoding the whole file was rejected, since an excluded
multi-frame CT file would then have stopped the import.

**Cost.** One header read per excluded file.

**Test.** `test_modality_of_a_dicom_file_overrides_the_column` in `tests/datasets/test_misread_input.py`.
