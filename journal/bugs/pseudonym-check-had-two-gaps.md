# The check for new pseudonyms missed DICOM headers and damaged imports

**Found by** an independent test of the fixes to the budgets, by a model. 24 of 24 patients got a new hash, with new IDs in their DICOM headers and another backbone, and also after one flipped bit in the earlier labels.

**Cause.** The cache links two backbones by a file's digest, which a new header changes, so the images passed as new ones. And any error while loading the earlier import counted as its absence,
although damage is a common reason to import again.

**Fix.** DICOM files under another backbone need a file or a patient in common with the earlier import. That import's features and hashes are read without their checksums, since a damaged row only fails to match.
A note names a split that cannot be read at all.

**Cost.** Wholly new DICOM patients with a new backbone need another directory, as the error says. Pseudonyms that are dealt out anew from one range needed [a stored digest of the pixels](permuted-pseudonyms-passed-with-new-backbone.md).

**Tests.** `test_new_pseudonyms_in_dicom_headers_are_refused_with_another_backbone` and `test_new_pseudonyms_are_refused_after_damage_to_the_earlier_import`.
