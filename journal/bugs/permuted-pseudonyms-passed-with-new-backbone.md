# Permuted DICOM pseudonyms passed with a new backbone

**Found by** an independent test of the fixes to the budgets, by a model, as [a remaining gap](pseudonym-check-had-two-gaps.md).

**How it showed.** Six images were exported again with the same six IDs in another order, and imported with another backbone. The import succeeded, so each patient had another one's budget.

**Cause.** Neither the features nor the files' digests matched, and one ID in common counted as evidence of stable IDs.

**Fix.** The cache's row of a DICOM file has a digest of its stored pixels, which links the two imports. It is stored, since a repeated attempt decodes no image.
To refuse every import that cannot be compared would also refuse a new export with the right IDs.

**Cost.** One more SHA-256 for each new DICOM file, and about 30 bytes in its row.

**Test.** `test_permuted_pseudonyms_are_refused_with_another_backbone` in `tests/datasets/test_patient_hashes.py`.

**Without the cache.** The pixels link nothing if the cache is deleted, the data are embeddings, or 0.5.0 has imported the files. Then the import compares each common ID's findings and sex, which every release has stored,
and refuses if they disagree in over three quarters as many cases as shuffled IDs would. A digest in the data set would have covered only the first case. With fewer than three expected disagreements it decides nothing.
The same patients with wholly unrelated findings and a new backbone are refused too, until they are imported with the earlier one. The test is `test_shuffled_pseudonyms_of_new_embeddings_are_refused_and_corrected_labels_are_not`.
