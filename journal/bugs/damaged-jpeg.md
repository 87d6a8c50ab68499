# A damaged JPEG file was accepted

**Found** by an independent test of the researcher's tools, by a model. With one block of 4 KiB zeroed, the image had a
correlation of 0.44 with the intact one.

**Cause.** Pillow discards libjpeg's warnings about corrupt data, and has no strict mode.

**Fix.** `simplejpeg` decodes in strict mode, at the scale that Pillow chose. It also reads each baseline stream of a DICOM file.
49 generated files (gray, color, CMYK, progressive, rotated, seven sizes) and the sample X-rays give the same pixels as before,
bit for bit. A first version converted CMYK to gray inside the decoder, which changed those files' values.

**Cost.** One more dependency, and a second pass over baseline DICOM files. Damage that leaves a valid stream stays undetectable.
The [other JPEG syntaxes](damaged-lossless-jpeg.md) were missed at first.

**Test.** `test_jpeg_with_a_zeroed_block_is_refused` in `tests/datasets/test_misread_input.py`.

**A regression.** An independent test of the fix, by a model, found that the strict mode also refused intact pixels behind an unknown
JFIF version or zeroed scan parameters. The decoder stops at its first warning, so ignoring those two would hide later damage. Both fields
are now set to their standard values in every stream, since no pixel depends on them. The first attempt did that only for the check of a
DICOM file, and GDCM then aborted the process on the original stream; it now gets the same stream.
A further test found the same refusal for an incomplete ICC profile and for zeros between header segments. The header is now rebuilt without either.
[Padding before the end marker](jpeg-padding-refused.md) was refused too.

So were [unusual color layouts](jpeg-subsampling-refused.md).
