# JPEG data with bytes between its header segments was refused

**Found** by an independent test of the import and the plug-ins, by a model. 0.3.0 imported it correctly.

**Cause.** Only bytes of 0 and 255 were skipped before strict decoding.

**Fix.** Any bytes are skipped, unless they overlap an Exif orientation or Adobe's color transform. The first attempt lacked that condition,
and one flipped bit in a segment's length then gave a rotated image.

**Cost.** None.

**Tests.** `test_bytes_between_jpeg_segments_change_nothing` and `test_jpeg_orientation_behind_a_damaged_marker_or_length_is_not_skipped`.
