# A DICOM header that contradicted its JPEG stream gave scrambled pixels

**Found** by an independent test of the researcher's tools, by a model. Swapped Rows and Columns, or a color stream under one
sample per pixel, were imported without a message.

**Cause.** pydicom reshapes the decoded bytes by the DICOM header.

**Fix.** The frame header of a JPEG, JPEG-LS or JPEG 2000 stream must have the same shape. `MONOCHROME1` with three samples, which
was not inverted, is refused too.

**Cost.** pydicom's parser of JPEG headers is a private function, so a later release may move it.

**Test.** `test_dicom_header_must_match_its_stream` in `tests/datasets/test_misread_input.py`.

**The first fix** read a baseline stream's header with pydicom, which refuses legal fill bytes. An independent test of it, by a model,
found that. Pillow now reads it (`test_fill_bytes_in_a_dicom_files_jpeg_stream_change_nothing`).

**A regression.** An independent test, by a model, found that pydicom's parser misses the frame header of a lossless stream behind a
legal fill byte. The parser of `datasets/jpeg.py` now reads every such header (`test_frame_header_of_a_lossless_stream_is_found_behind_fill_bytes`).
