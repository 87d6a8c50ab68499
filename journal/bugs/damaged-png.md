# A damaged PNG file was accepted

**Found** by an independent test of the import, by a model. Of 400 real X-rays of 128 pixels with one flipped bit each, 11 were imported, with mean errors of up to 52 gray levels.

**Cause.** Pillow checks no checksum of the pixel chunks, and stops before zlib's own once it has all rows.

**Fix.** The checksum of each pixel chunk is compared. The first fix called `Image.verify`, which also refused intact pixels before a damaged text chunk or a missing end.

**Cost.** One more pass over the compressed bytes.

**Test.** `test_png_with_a_wrong_checksum_of_its_pixels_is_refused`.
