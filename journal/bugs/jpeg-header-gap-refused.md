# JPEG data with bytes between its header segments was refused

**Found** by an independent test of the import and the plug-ins, by a model. 0.3.0 imported it correctly.

**Cause.** Only bytes of 0 and 255 were skipped before strict decoding.

**Undone attempts.** When any bytes were skipped, one flipped bit in a segment's length gave a rotated image. Refusing only gaps that overlap an Exif orientation
or Adobe's color transform [missed the XMP orientation](jpeg-xmp-orientation-lost.md).

**Fix.** A gap is skipped if it can be neither a whole segment that matters nor the rest of one. It must have under 16 bytes, and follow a table, a frame header, a JFIF header or a comment without a marker in it.
Of 31,744 single-byte values in the markers and lengths of three files, 17 more are now read, all with the right pixels.

**A documented limit.** A longer gap, or one behind other metadata, cannot be told from a damaged segment.

**Cost.** Such images must be saved again.

**Tests.** `test_jpeg_orientation_behind_a_damaged_marker_or_length_is_not_skipped`, `test_bytes_between_jpeg_segments_change_nothing`, and `test_long_gap_or_gap_behind_jpeg_metadata_is_refused`.
