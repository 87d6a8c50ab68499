# A wrong `Columns` still passed with RLE or a black border

**Found** by an independent test of the import and the plug-ins, by a model. The sheared images had a correlation of about 0.2 with the true one.

**Cause.** The [first fix](dicom-with-a-wrong-width.md) skipped RLE data, and took any zeros for padding.

**Fix.** RLE data is measured too, and a further row must be zeros. If the data exactly fits a greater width, the file is refused when adjacent rows differ less at that width.
Refusing every such length was rejected: 512 bytes of padding behind 512 rows are valid. On 12 real X-rays, all 24 sheared variants were refused and all 24 padded ones read.

**Cost.** One more pass over an RLE segment's codes.

**Later.** A wrong width with both a black border and padding passed until the [check for swapped `Rows` and `Columns`](dicom-rows-and-columns-swapped.md).

**JPEG 2000** data with a zeroed page of 4,096 bytes is decoded without a warning by both GDCM and Pillow. The manual now says so.

**Removed** in 0.5.0: no width is inferred from the pixels any more. See [image-integrity](../decisions/image-integrity.md).
