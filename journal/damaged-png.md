# A damaged PNG file was accepted

**Found** by an independent test of the import, by a model. Of 400 real X-rays of 128 pixels with one flipped bit each, 11 were imported, with mean errors of up to 52 gray levels.

**Cause.** Pillow checks no checksum of the pixel chunks, and stops before zlib's own once it has all rows.

**Fix.** `Image.verify` checks every chunk. It runs after the decoding, whose error for a truncated file is clearer.

**Cost.** One more pass over the compressed bytes. A file without its final chunk is refused.

**Test.** `test_png_with_a_wrong_checksum_of_its_pixels_is_refused`.
