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

That fix [dropped rejected rows of metadata](rejected-metadata-row.md), and counted files of equal size and time as equal without reading them
(`test_other_file_of_the_same_size_and_time_is_not_the_image`).
