# A damaged JPEG marker with unusual subsampling aborted the process

**Found** by an independent test of the import, by a model. One flipped bit made a table's marker a restart marker, and GDCM aborted `predict`.

**Cause.** TurboJPEG reports the [unsupported subsampling](jpeg-subsampling-refused.md) in place of its warning, and the check that replaces it ignored unknown markers.

**Fix.** Such a header may hold only tables, metadata, and the headers of the frame and the scan. Of 1,897 damaged DICOM files with such subsampling, 7 aborted the process before this and the [precision check](dicom-jpeg-precision.md), and none after.

**Cost.** One set lookup per segment.

**Test.** `test_damaged_jpeg_marker_is_refused_despite_unusual_subsampling`.
