# A PNG file with several frames was accepted

**Found** by an independent test of the clients, by a model. Only its first frame was used.

**Cause.** Only DICOM files were checked for frames.

**Fix.** It is refused by name.

**Cost.** None.

**Test.** `test_animated_png_is_refused` in `tests/datasets/test_misread_input.py`.
