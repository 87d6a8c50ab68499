# A `--metadata` table that matched nothing was ignored

**Found** by an independent test of the clients, by a model. Its names had another suffix, so its patients and its test split were
lost.

**Cause.** Unmatched rows of such a table are allowed, since it may cover more images.

**Fix.** A table that matches no image is an error, and a note counts the images that it lacks.

**Cost.** None.

**Test.** `test_metadata_that_matches_no_image_is_refused` in `tests/datasets/test_misread_input.py`.
