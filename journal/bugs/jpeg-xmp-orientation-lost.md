# A damaged JPEG file lost its XMP orientation

**Found** by an independent test of the import and the plug-ins, by a model. One wrong byte in a segment's marker or length gave an image that was rotated by 90 degrees.

**Cause.** A regression from the [attempt to skip gaps between segments](jpeg-header-gap-refused.md). Its list of fields lacked `tiff:Orientation`, which Pillow applies.

**Fix.** The attempt is undone. A longer list was rejected, since nothing proves it complete.

**Cost.** Files with a harmless gap behind metadata are refused again.

**Test.** `test_xmp_orientation_behind_a_damaged_marker_or_length_is_not_skipped`.
