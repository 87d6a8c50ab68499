# Check of further findings as negatives

An independent test, by a model, of f7da8d17 ([findings that a job lacks](../bugs/evaluation-omits-hard-negatives.md)) and cedd81c1 (pairs such as `covid_pneumonia` and `non_covid_pneumonia`). Both are kept.

| What ran | Result |
|---|---|
| The first case, on 12 hospitals, after `--absent negative --other-findings negative` | `job evaluate` gives 0.871. `predict` gives 0.875, 0.794 and 0.856 on the three splits, as it does after an import with `--label` |
| One added patient, in one process: 3 layouts, 4 sets of options, with and without a subtype's row, 6 lists of labels, 3 values of `label_map` | In 1620 pairs, no refusal and no other patient's value differs |
| Small tables in PadChest's, VinDr's and NIH's layout, a complete reading, and a `non_` pair with a map, imported by both releases | Equal values. Each release loads the other's data set |
| The synthetic `data import` examples of the operations and studies manuals | They run. Those with an archive, a downloaded backbone or a GPU were not run |
| 61 rewritten forms of a table of findings, and 50 of a label map | None with the same content is misread. A patient ID `1.0E+01` is refused with its cause |
| 12 scripts of earlier label bugs, and the 13 of wrong results | No bug. The one on differing label maps needs `--other-findings negative` in its import, and then passes |
| PadChest's layout in a job of `infiltration` | [A new, open bug](../bugs/public-layout-rules-out-unknown-label.md), smaller than the one that the change fixes |

**Changed tests: accepted.** `import_cells` and `test_negatives.py` add `other_findings`. Without `--label`, `missing` gives the values of before, and the test that passes `negative` checks only a warning. No assertion is weaker.
The former expected failure asserts the same three values for four kinds of import, its own import is now a tested refusal, and the case without options remains an expected failure.

**Not tried.** `--other-findings negative` with `--absent missing` and without `--label`: by the code, images with a finding are then negative for a label that never occurs, while `--label` makes that label missing.
