# A damaged JPEG precision in a DICOM file gave wrong pixels or a crash

**Found** by an independent test of the import, by a model. With the precision 12 in place of 8, the pixels had a correlation of 0.19 with the true ones. With 24, GDCM died of SIGSEGV. 0.3.0 has the bug too.

**Cause.** The check of the entropy coding overwrites the precision, and nothing compared it with the DICOM header.

**Fix.** A lossy stream must have 8 bits, or 12 if `BitsStored` is above 8. A lossless one must have 2 to 16. Neither may exceed `BitsAllocated`.

**Cost.** One more pass over the JPEG header.

**What remained.** A wrong precision within these limits passes. Requiring it to equal `BitsStored` was not tried, since that could refuse files that are read correctly.

**Later,** the samples were compared with both bit counts. See [image-integrity](../decisions/image-integrity.md).

**Tests.** `test_dicom_file_with_a_damaged_jpeg_precision_is_refused` and `test_dicom_file_with_a_damaged_lossless_precision_is_refused`.
