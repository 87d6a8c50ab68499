# A public layout is negative for a label that it never names

**Found by** an independent test of [further findings as negatives](evaluation-omits-hard-negatives.md), by a model. **Open.**

**How it showed.** A table in PadChest's layout, imported without options, joined a job of `infiltration` on 12 hospitals. Its images of `infiltrates` are negatives for that label; before that change they were missing.
An import with `--label infiltration` is refused, because the label never occurs. By the same rule, VinDr's `consolidation` is negative for `pneumonia`, which its table of boxes does not have.

**Cause.** The layout's default, `--other-findings negative`, applies to every label of a job. The site may not test whether the label occurs, since [one patient decides that](one-patient-decided-a-refusal.md).

**Effect.** Such a site has no positive, so it has no weight in an evaluation: with 6 of 12 such sites, the AUC stayed 1.000. The first guess, a lower reported AUC, was wrong.
Training with 9 of 12 such sites, without privacy, one run each, measured on the right labels:

| Job | Validation and test AUC before the change | After it |
|---|---|---|
| 20 rounds, weak signal | 0.797, 0.645 | 0.765, 0.645 |
| 12 rounds, `hospital_level = "off"` | 0.964, 0.974 | 0.962, 0.971 |

The splits have 72 and 47 images, so these runs show no harm. All sites had the same images, which hides a model that learns the site. Modules and Flower clients get the wrong labels too, and were not measured.

| Rejected | Fault |
|---|---|
| Undo the default for public layouts | Each job with a subset of their findings again omits the hard negatives, which raised an AUC from about 0.85 to 0.998 |
| Apply the default only to a stored list of the layout's findings, and to the labels of the map | It was drafted with VinDr's 14 and 19 of PadChest's about 190 findings, and not run. A job with any other PadChest finding gets the overstated AUC. With complete lists it should be the fix |
| Refuse the plain import of a public layout | 0.5.0 accepts it, and it is right for every job with the layout's own names |

**Test.** `test_public_layout_is_not_negative_for_a_label_that_it_names_differently`, an expected failure.
