# An evaluation omits the images with a further finding

**Found by** an independent test of the labels, by a model, on 12 hospitals. **Open.**

**How it showed.** The sites imported a column with `pneumonia`, `edema` and `normal`, with `--absent negative` and without `--label`. `job evaluate` gave a model of `pneumonia` an AUC of 0.998 and a specificity of 0.997, with no remark.
With `edema` as negative, `predict` gave 0.87, 0.80 and 0.86 on the three splits. With another model and the import `--label pneumonia --other-findings negative`, the two commands agreed.

**Cause.** [A further finding removes its rows' negatives](one-patient-decided-a-refusal.md), so that it decides no refusal. Only the site's own status says so. [`predict` refuses](predict-left-out-hard-negatives.md) such a data set, as a job of 0.5.0 did.

**Attempt.** After `--absent negative`, a further finding stayed negative unless its name resembled the label's. `edema` was then right, but `covid` and `Lungenentzuendung` became negatives for `pneumonia`. That was not kept.

**Considered, not built.** Refusing each evaluation on an import without `--label` would also refuse a plain table of `pneumonia` and `normal`. The test round could release a noisy count of the omitted images, and the report withhold its figures if that is large.
That needs a new value in the round's vector, and a share of its budget.

**Test.** `test_evaluation_job_measures_the_negatives_that_have_further_findings`, an expected failure.
