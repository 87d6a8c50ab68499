# A row for `other/1.png` labelled the imported `1.png`

**Found** by an independent test of the import, by a model.

**Cause.** A row may have directories above the imported one, because data sets are moved. They were dropped without a look at
them, and a clash showed only if two rows matched one image.

**Fix.** Such a row is a problem of the import if other rows name the imported directory and it does not, or if its path leads to
an existing file with other bytes. Images that were gathered from several directories still match. If the other directory exists
nowhere and no row names the imported one, nothing distinguishes the table from that of a renamed directory.

**Cost.** Converted copies beside their originals need a table without directories. The error says so.

**Test.** `test_only_row_with_an_images_file_name_does_not_label_it_from_another_directory` and
`test_rows_of_a_sibling_directory_do_not_label_images_of_the_same_names`.

**Two faults of that fix** were found by another independent test, by a model. A rejected row of a `--metadata` table was dropped silently, so 26 of 30 test
images lost their split. That is now an error unless the image has another row (`test_rejected_metadata_row_is_an_error_only_if_its_image_has_no_other`).
And files of equal size and time counted as equal unread (`test_other_file_of_the_same_size_and_time_is_not_the_image`).

**Still open.** That check looks up file names, so it misses a row whose study matches two directories (`test_metadata_row_of_an_ambiguous_study_is_refused`).
