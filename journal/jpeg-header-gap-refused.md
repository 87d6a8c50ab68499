# JPEG data with bytes between its header segments is refused

**Found** by an independent test of the import and the plug-ins, by a model. 0.3.0 imported it correctly.

**Cause.** Only bytes of 0 and 255 are skipped before strict decoding.

**Undone attempts.** When any bytes were skipped, one flipped bit in a segment's length gave a rotated image. Refusing only gaps that overlap an Exif orientation
or Adobe's color transform [missed the XMP orientation](jpeg-xmp-orientation-lost.md).

**Still open.** A gap cannot be told from the rest of a damaged segment, so it is refused.

**Cost.** Such images must be saved again.

**Tests.** `test_jpeg_orientation_behind_a_damaged_marker_or_length_is_not_skipped`, and the expected failure `test_bytes_between_jpeg_segments_change_nothing`.
