# PadChest's own table was refused

**Found** by an independent test of the import, by a model, on the real table. 0.3.0 imported it.

**Cause.** The check for a second column of findings read `LabelsLocalizationsBySentence`, from which PadChest derives `Labels` by dropping items such as `exclude`.
The [search for variants](compound-finding-was-negative.md) then also read reports in any column with "findings" in its name. The tests' PadChest table lacked these columns.

**Fix.** That column is skipped, and variants count only in a column such as `diagnosis_2` or `secondary_finding`. The first 600 rows of the NIH, CheXpert, PadChest, VinDr and RSNA tables give the labels of 0.3.0.

**Cost.** None.

**Test.** `test_text_that_the_findings_were_taken_from_is_ignored`.
