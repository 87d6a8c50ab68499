# A count answered "no case" for a finding that the sites had

**Found by** an independent test of the clients, by a model. Twelve sites had 40 cases each. With `COVID19` at six and `COVID-19` at the others, `job count` gave 6 (3 to 9).
With a label map that renamed the finding, or for the label `normal`, it gave 0 (0 to 3). 0.5.0 refused the first of these counts.

**Cause.** Since [a refusal may not list findings](refusal-listed-findings.md), a site takes a label that it lacks for one that no record has. It compared exact spellings, although an import compares keys,
and it lacks some labels because of its options. Training and evaluation aligned their labels in the same way.

**Fix.** Labels match by the import's key. One patient's spelling, which can rename a label, so no longer changes a whole column. A site refuses a label that its map renames or ignores, and `normal` unless it is a label. Both follow from options alone.

**Cost.** None.

**Tests.** `test_finding_is_counted_and_trained_under_each_spelling_that_an_import_accepts` and `test_site_refuses_a_label_that_its_import_has_dropped`.
