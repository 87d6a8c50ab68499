# Check of the comparison of ages

An independent check by a model of [the fix](../bugs/shuffled-ids-passed-despite-ages.md). It ran `padsum data import` on 37 synthetic cohorts with one class and no sex.
Each was imported once, and then with a new backbone under the same and under shuffled IDs. The files were embeddings of 400 patients unless stated otherwise.

| Second import | Same IDs | Shuffled IDs |
|---|---|---|
| Unchanged ages of 18 to 89 (also 60 patients), or 45 to 79 | Imported | Refused |
| 80 patients in DICOM, with an image up to 12 years later, after 0.5.0 or without the cache; `PatientAge` or birth dates | Imported | Refused |
| After 0.5.0: 8 years later, or 1 to 5 images per patient over 20 years | Imported | Refused |
| Decades, half of the ages missing, or corrections of 0 (30%) or 1 (10%) | Imported | Refused |
| Half of the patients 10 years older, or 0 to 20 | Imported | Refused |
| 20 patients, or ages of 50 to 69, or 0 to 17 | Imported | **Imported** |
| One import has no ages, or bands of 20 years, ranges as text, months read as years, or mostly placeholders | Imported | **Imported** |
| 30 to 35% had the placeholder 1, 18 or 89, which is now corrected | **Refused** in 3 of 4 | Refused in those 3 |
| Half of the patients exactly 20 years older | **Refused** in 1 of 2 | Refused |

0.5.0 stored no ages from an array named `ages`, so those cohorts ran again with `age`.

## Open: the right IDs are refused

This is new: the commit before the fix imported all four refused files. So does an import with the earlier backbone, followed by the new one. The refusal changes no data, while the old bug exchanged budgets silently, so the fix stays.

The shift is the difference of the two medians. A minority of changed ages can move it past the tolerance of 10 years, and then all unchanged ages disagree.
In calls of `are_traits_unrelated` with 400 patients of 18 to 89, a corrected placeholder of 1 was refused in 0, 16, 40 and 45 of 50 cohorts at shares of 15, 20, 25 and 30%. With 50 patients, 10% sufficed in 4 of 50.
Growth by 0 to 20 years was never refused, and by 0 to 30 years in at most 8 of 50. Placeholders for different patients in each import were often refused.

**Tried.** The median of the patients' differences as the shift removed the refusals of 10 to 30% corrected placeholders, and detected about as many shuffles.
But it refused up to 50 of 50 cohorts in which half had aged by 11 years, against none before, so it was not adopted. The next attempt would refuse only if no shift makes the ages agree.

**Test,** expected to fail: `test_same_pseudonyms_are_imported_after_a_correction_of_placeholder_ages` in `tests/datasets/test_patient_hashes.py`.

## Open: shuffled IDs that no trait shows

[A confirmation would be safe there](check-of-four-caveats.md#shuffled-ids). It was not built.

**Test,** expected to fail: `test_shuffled_pseudonyms_of_a_small_or_narrow_cohort_are_refused` in the same file.
