# Damaged lossless JPEG data in a DICOM file was accepted

**Found** by an independent test of the import, by a model. With half of the stream missing, the import succeeded, and the features had a
correlation of at most 0.27 with the intact ones. An unknown JFIF version in such a file made GDCM abort the process.

**Cause.** The [strict check](damaged-jpeg.md) covered only the baseline syntax, because its decoder returns only 8 bits. GDCM merely prints its warnings.

**Fix.** Every JPEG syntax is checked. The entropy codes do not depend on the precision, so the strict decoder gets a header that claims 8 bits, and its
pixels are discarded. The 94 readable files among pydicom's samples and DCMTK's encodings of five of them give the same pixels as before.

**Cost.** A second decoding of each lossless file, at full size. JPEG-LS, JPEG 2000 and RLE still rely on their decoders' errors.

**Tests.** `test_damaged_stream_is_refused_in_every_jpeg_syntax`, `test_lossless_color_stream_with_an_unknown_jfif_version_is_read`.
