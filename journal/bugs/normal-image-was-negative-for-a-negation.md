# A normal image was negative for `no_pneumonia`

**Found by** an independent check of the imports, by a model, with `padsum data import` and a site's admission code, but no cluster. A site with `pneumonia` and `normal` joined a job with the labels `pneumonia` and `no_pneumonia`,
and its normal images were negative for both.

**Cause.** A cell of findings is negative for each label that it does not name, and `normal` names none.

**First fix.** A row that was negative for a finding and its negation got no value for the negation. That missed a count, a job with only the negation, an import with `--label`, and spellings such as `pneumonia_free`.

**Fix.** The label's name decides the value of a normal image (`datasets/denials.py`).

| Label | With `--label` | Labels from the records |
|---|---|---|
| The absence of a listed disease: `no_pneumonia`, `NoPneumonia`, `tb_negative`, `without_effusion` | Positive | Positive; missing if the map ignores a finding, whose rows are stored as normal ones are |
| Another negation: `non_covid`, `no_lung_sliding`, `healthy` | An error, until the map has a row for `normal` | Missing, or as that row says. A refusal would depend on one patient's `normal` |
| A finding: `nonunion`, `non_small_cell_carcinoma`, RSNA's `no_lung_opacity_not_normal` | Negative | Negative |

An archive with a class `normal` beside such a class is refused, as is `--absent negative` for such a label in a table of columns.

**Rejected, on paper.**

- Positive for every negation: `no_lung_sliding` is a sign of pneumothorax, and `non_covid` may be another infection.
- Negative only where the denied finding is positive: `glioma` would lose its negative for `no_tumor`. So a row with another finding stays negative for `no_mass`, unless `mass` is a label too and negative there.
- Storing the value in an import without `--label`: one patient's `no mass` would then give every normal row a further finding. A site derives it when it reads the row.

**Limits.** Names are compared in English, and by a few German words. An earlier import with `--label` keeps its values until it is repeated.

**Tests.** `tests/datasets/test_denials.py`, and the two `test_normal_image_is_no_negative_*`.
