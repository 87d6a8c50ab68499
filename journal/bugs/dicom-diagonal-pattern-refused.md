# A valid DICOM file with a diagonal pattern was refused as sheared

**Found** by an independent test of the import, by a model, with patterns added to an X-ray. No release had the bug.

**Cause.** The [shear check](dicom-rows-and-columns-swapped.md) compared only adjacent rows, where such a pattern looks like a shear.

**Fix.** A shear grows with the distance between rows, while a periodic pattern cancels. The file is read if rows at a distance of 2 to 16 agree better at the stated width.
It is also read if the best width is a multiple of the stated one and loses its advantage in sums of as many adjacent pixels. Comparing it with the diagonal neighbors failed on an X-ray. 156 swapped variants of 12 real X-rays are all still refused.

**Cost.** Up to 30 more sampled comparisons, for suspect files only.

**Removed** in 0.5.0: no width is inferred from the pixels any more. See [image-integrity](../decisions/image-integrity.md).
