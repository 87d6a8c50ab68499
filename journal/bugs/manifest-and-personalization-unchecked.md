# `dataset.json` had no checksum, and `site personalize` took labels of any meaning

**Found by** independent tests of a site's files and commands, by models, as leads from reading the code.

**Cause.** The manifest has the arrays' checksums, but had none itself, so a flipped bit could rename a label or turn those checks off. `site personalize` compared only the backbone and the labels' names with the job's.

**Fix.** The manifest has a checksum member, which releases up to 0.5.0 ignore. One without it is read as before. `site personalize` makes a daemon's checks of the label policy, the views, the label map and the negatives.

**Cost.** A `dataset.json` that was edited by hand is refused, and a damaged one must be deleted before the next import.

**Tests.** `test_damaged_manifest_is_refused` and `test_data_set_whose_negatives_may_be_positive_for_the_job_is_refused`.
