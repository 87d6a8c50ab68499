# A rejected row of `--metadata` was dropped

**Found** by an independent test of the import, by a model. 26 of 30 test images lost their split, and were trained on.

**Cause.** A table of metadata may describe other images too, so a row that [matched no image for certain](row-from-another-directory.md) was skipped.

**Fix.** Such a row is an error if an image that it may mean has no other row. The first fix looked up only file names, so a second test found the same loss for a study that
matches two directories. It also skipped rows that `--views` or `--modality` exclude, although their image then had no view or modality.

**Cost.** Such imports now need a table that names the directory.

**Tests.** `test_rejected_metadata_row_is_an_error_only_if_its_image_has_no_other`, `test_metadata_row_of_an_ambiguous_study_is_refused` and
`test_rejected_metadata_row_is_an_error_even_if_the_filters_exclude_it`.
