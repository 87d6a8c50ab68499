# A DICOM file with `Rows` and `Columns` swapped was imported sheared

**Found** by an independent test of the import and the plug-ins, by a model. Uncompressed and RLE images had a correlation of 0.33 with the true one.

**Cause.** The [size check](dicom-width-with-rle-or-border.md) starts from the length of the pixel data, which the swap does not change.

**Fix.** The pixels are compared at the width `Rows`, and at each width that trailing zeros allow, up to twice `Columns`. The file is refused if adjacent rows differ a fifth less at one of them,
and their slopes also agree better, by six standard errors. The first condition alone would refuse a vertical ramp, and the second some rotated images.

**Measured.** At a wrong width, the rows of no valid image differed less: real X-rays, also rotated or with noise or grid lines, and pydicom's samples. Of 1,012 real X-rays (12 large, the others of 96 rows), all were read,
and all refused when swapped. So were all 24 variants with too few `Columns`, a black border and padding, while 60 valid padded ones were read.

**Cost.** About 4 ms for 5 million pixels, and a second decoding of RLE data.

**What remained.** Heavy noise or grid lines hide a width that is wrong by a few pixels.

**Removed** in 0.5.0: no width is inferred from the pixels any more. See [image-integrity](../decisions/image-integrity.md).
