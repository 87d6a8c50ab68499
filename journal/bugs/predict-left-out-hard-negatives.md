# `predict` and `report --data` left out the images with another finding

**Found by** an independent test of [the fix that let them read such a data set](predict-refused-further-findings.md), by a model, with both commands.

**How it showed.** Of 600 images, 383 had `hernia`. A model of `mass` that cannot tell the two apart got a test AUC of 1.00, without a remark. On the same images, imported with `--label mass --other-findings negative`, it got 0.64.

**Cause.** As in a job, an image with a further finding is negative for no label. A job may not refuse because of a record, and the site's status names those findings. These commands said nothing.

**Fix.** Both refuse a data set if that reading removes a negative, as 0.5.0 did, and name the findings and the import that decides. Other differences of the labels are still accepted.

**Rejected.** Counting those images as negative: the finding may be a subtype. A note: neither the CSV nor `local_metrics` would have it.

**Test.** `test_exported_model_is_not_measured_without_the_negatives_that_have_further_findings` in `tests/datasets/test_label_alignment.py`. It has the two cases that the earlier test accepted.
