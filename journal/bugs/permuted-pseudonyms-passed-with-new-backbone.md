# Permuted DICOM pseudonyms passed with a new backbone

**Found by** an independent test of the fixes to the budgets, by a model, as [a remaining gap](pseudonym-check-had-two-gaps.md).

**How it showed.** Six images were exported again with the same six IDs in another order, and imported with another backbone. The import succeeded, so each patient had another one's budget.

**Cause.** Neither the features nor the files' digests matched, and one ID in common counted as evidence of stable IDs.

**Fix.** The cache's row of a DICOM file has a digest of its stored pixels, which links the two imports. It is stored, since a repeated attempt decodes no image.
To refuse every import that cannot be compared would also refuse a new export with the right IDs.

**Cost.** One more SHA-256 for each new DICOM file, and about 30 bytes in its row.

**What remains.** Rows of 0.5.0 have no such digest, and a deleted cache has no rows. An import with the earlier backbone, before that with the new one, is still checked.

**Test.** `test_permuted_pseudonyms_are_refused_with_another_backbone` in `tests/datasets/test_patient_hashes.py`, whose case without a cache is an expected failure.
