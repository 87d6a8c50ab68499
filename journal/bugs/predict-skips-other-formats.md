# `predict` skipped TIFF files silently

**Found** by an independent test of the clients, by a model. In a directory, TIFF files and DICOM files without a suffix or Part
10 header got no row, and the exit code was 0.

**Cause.** The search for images serves the import too, where a table's row reveals a missing image.

**Fix.** For `predict` it also returns files with another image suffix or a DICOM group at their start, so that they are refused
by name. Treating every file as an image would have failed on a README.

**Cost.** Such a directory now gives exit code 1.

**Test.** `test_prediction_names_images_of_other_formats`.

A later independent test, by a model, found that a JPEG file named `.jfif` was still skipped. `predict` now takes any file that begins
like JPEG or PNG data (`test_prediction_finds_an_image_under_any_suffix`).
