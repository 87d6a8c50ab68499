# A label map's translation of "normal" cost a site all negatives

**Found by** an independent test of the clients and connectors, by a model, on 12 hospitals.

**How it showed.** Six sites imported `Pneumonie` and `ohne Befund` without `--label`, with the rows `Pneumonie,pneumonia` and `ohne Befund,normal`. Their labels were inverted on purpose, so the exact AUC was 0.5.
`job evaluate` reported 0.94 (0.88 to 1.00) "of 12 hospitals". With the word `normal` in the tables, it reported 0.52.

**Cause.** The map makes `normal` a label, and [a further finding removes its rows' negatives](one-patient-decided-a-refusal.md).
A row with the word `normal` itself was also negative for that label. And `ohne Befund?` and `no pneumonia?` were negative for `pneumonia`, while `normal?` was missing.

**Fix.** `find_further_indices` omits the names of "normal", for jobs, counts and the site's status. Those names are positive for a mapped `normal`. An uncertain denial rules out no finding.
The same run then reported 0.52.

**Rejected.** Dropping the label at the import would change the labels of jobs from 0.5.0. Making only the negated label missing would let one patient's finding decide another row's value,
since that label has a column only if it occurs.

**Tests.** `test_translation_of_normal_is_negative_for_every_label` and the three after it in `tests/datasets/test_label_alignment.py`; `test_uncertain_negation_is_no_negative` in `tests/datasets/test_labels.py`.
