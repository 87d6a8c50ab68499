# JPEG data with unusual subsampling was refused

**Found** by an independent test of the [strict decoder](damaged-jpeg.md), by a model. 0.3.0 read such files, for example subsampled CMYK.

**Cause.** TurboJPEG decodes only layouts that it has a name for. Pillow decodes the others, but ignores corrupt data.

**Fix.** `jpeg_scan.py` checks that the Huffman codes and restart markers hold exactly the frame's blocks. Pillow then decodes the file.
20 files from `cjpeg` with five such layouts gave the pixels of 0.3.0, bit for bit. With 512 bytes zeroed, 299 of 300 were refused.

**Cost.** The check is a Python loop over every code, for these files only.

**What remained.** Such data is refused if it is progressive, lossless or has several scans.

**Replaced** in 0.5.0 by a length check through libjpeg, and the refusal is a documented limit. See [image-integrity](../decisions/image-integrity.md).

**Test.** `test_subsampled_cmyk_jpeg_has_pillows_pixels_unless_damaged`.
