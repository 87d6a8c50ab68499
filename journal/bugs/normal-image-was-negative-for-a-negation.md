# A normal image was negative for `no_pneumonia`

**Found by** an independent check of the imports, by a model, with `padsum data import` and a site's admission code, but no cluster. A site with `pneumonia` and `normal` joined a job with the labels `pneumonia` and `no_pneumonia`,
and its normal images were negative for both.

**Cause.** A finding and its negation had just been exempted from `--absent negative`, since each rules out the other. But a normal image names neither, and so was negative for every label.

**Fix.** If a data set's labels come from its records, a row that is negative for a finding and its negation has no value for the negation. That follows from the row alone. A refusal would have depended on one patient's `normal`.

**Open, with an expected failure.** A count of `no_pneumonia`, a job with only that label, and an import with `--label` still count a normal image as negative for it.

**Test.** `test_normal_image_is_no_negative_for_the_negation_of_a_finding`.
