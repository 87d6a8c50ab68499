# A pair such as `covid_pneumonia` and `non_covid_pneumonia` lost its normal negatives

**Found by** an independent test of [a normal image's value for a negation](normal-image-was-negative-for-a-negation.md), by a model, with real imports but no cluster.

**How it showed.** After an import without `--label`, a job or a count with both labels had no value of a normal image for `non_covid_pneumonia`. 0.5.0, and an import with `--label`, have it as negative.
The row `normal,` in the label map had no effect on `covid` and `non_covid` either. With `--label`, an image with `hernia` was negative for both `scoliosis` and `no_scoliosis`.

**Cause.** Two rules said which pairs exclude two negatives: all pairs without `--label`, and only those of a listed disease with it.

**Fix.** `find_denial_pairs` decides for both. It omits a negation that is a finding by its name, or by the map's row for `normal`.

**Tests.** The last two in `tests/datasets/test_denials.py`.
