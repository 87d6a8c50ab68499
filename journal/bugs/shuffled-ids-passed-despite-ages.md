# Shuffled patient IDs passed although the ages showed them

**Found by** [an independent check of the manual's caveats](../decisions/check-of-four-caveats.md#shuffled-ids), by a model.

**How it showed.** 400 patients with one class, no sex and ages from 18 to 89 were imported with a new backbone and shuffled IDs. Each then had another one's budget.

**Cause.** [The comparison](permuted-pseudonyms-passed-with-new-backbone.md) used only findings and sex.

**Fix.** Where those decide nothing, it compares each patient's highest age. Two ages disagree if their difference is over 10 years from that of the medians.
The disagreements that remain when both lists are sorted are omitted, so coarser or constant ages show nothing. So are ages of 0 and 90, which placeholders give.
The ages decide only if shuffled IDs would give at least 20 disagreements, and for 40% of the patients.

**Measured** on synthetic cohorts. None of 150,000 imports with the same IDs counted as shuffled: 20 to 400 patients, 5 distributions, and 12 changes such as growth by up to 25 years, decades, placeholders and corrections.
Of 500 shuffles, these were detected:

| Ages | 20 patients | 30 | 50 | 100 | 400 |
|---|---|---|---|---|---|
| Uniform, 18 to 89 | 0 | 459 | 500 | 500 | 500 |
| Normal, 60 ± 15 | 0 | 11 | 493 | 500 | 500 |
| Normal, 60 ± 10 | 0 | 0 | 388 | 468 | 497 |
| Uniform, 50 to 69, or 0 to 17 | 0 | 0 | 0 | 0 | 0 |

**What failed.** With minima of 10 disagreements and a third of the patients, up to 7 of 200 imports with the same IDs counted as shuffled: those with half the ages replaced by 50, or with growth by up to 25 years in a narrow cohort.

**What remains.** Small or narrow cohorts are not checked, since corrections or images from other years give the same disagreements there. The number of images per patient is still unused.
A site with one class and no sex that replaces wholly wrong ages while it changes the backbone is refused, until it imports with the earlier backbone.
[An independent check](../decisions/check-of-age-comparison.md) found that a minority of such ages suffices. Both are known issues.

**Test.** `test_shuffled_pseudonyms_at_a_site_with_one_class_are_refused_by_their_ages` and `test_changed_ages_of_the_same_patients_are_not_unrelated` in `tests/datasets/test_patient_hashes.py`.
