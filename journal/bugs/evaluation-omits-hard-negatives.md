# An evaluation omits the images with a further finding

**Found by** an independent test of the labels, by a model, on 12 hospitals. **Fixed** for complete readings, public layouts and label maps. **Open** for an import without options.

**How it showed.** The sites imported a column with `pneumonia`, `edema` and `normal`, with `--absent negative` and without `--label`. `job evaluate` gave a model of `pneumonia` an AUC of 0.998 and a specificity of 0.997, with no remark.
With `edema` as negative, `predict` gave 0.87, 0.80 and 0.86 on the three splits. With another model and the import `--label pneumonia --other-findings negative`, the two commands agreed.

**Cause.** [A further finding removed its rows' negatives](one-patient-decided-a-refusal.md) whatever the import's options were, so that it decides no refusal. Only the site's own status said so. [`predict` refuses](predict-left-out-hard-negatives.md) such a data set, as a job of 0.5.0 did.

**Fix.** A further finding is read as an import with the job's labels as `--label` would read it. It is negative after `--other-findings negative`, in a public layout, or if the label map has it and the label is declared.
`--absent negative` without `--other-findings` is refused by the import, which is local and so may depend on records. A finding whose name is related to the label stays missing, as does any for a label such as `no_mass`.
Since a further finding can now be negative, the site refuses a job whose `label_map` makes a source positive that its own map lacks. That follows from options alone.

**Cost.** A second option for complete readings. The data set's manifest has a further field.

| Rejected | Fault |
|---|---|
| `--absent negative` alone makes a further finding negative, unless its name resembles the label's | `edema` is right, but `covid` and `Lungenentzuendung` become negatives for `pneumonia`, and nobody has decided that |
| The import refuses several findings without any option | It closes the open case. But it refuses the plain `data import` of 0.5.0, also for counts and simulations, which are right without an option. It was built, and the real-process case of [a refusal that listed findings](refusal-listed-findings.md) imports such a table |
| Each evaluation on an import without `--label` is refused | It also refuses a plain table of `pneumonia` and `normal` |

**Open.** An import of several findings without any option joins only jobs with one label, and those still omit the other findings' images. The test round could release a noisy count of the omitted images, and the report withhold its figures if that is large.
That needs a new value in the round's vector, and a share of its budget. It was not built.

**Tests.** `test_evaluation_job_measures_the_negatives_that_have_further_findings` and those after it in `tests/datasets/test_label_alignment.py`. `test_evaluation_job_omits_no_negative_after_an_import_without_options` is an expected failure.
