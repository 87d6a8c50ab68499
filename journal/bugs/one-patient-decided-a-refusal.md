# One patient decided whether a site refused a job

**Found by** an independent test of the sites' decisions, by a model, after [the texts were fixed](refusal-listed-findings.md).

**How it showed.** The coordinators see every refusal, without noise. A site refused if one patient's finding added a label to an import without `--label`, if its only value of a requested attribute was removed,
or if an import during the job moved one patient to another split.

**Cause.** Each check compared the job with a summary of the records.

**Fix.** The site takes part, and each row or patient decides only its own contribution. The site's own status says what is omitted.

| Case | Now | Rejected |
|---|---|---|
| Labels | An absent label is negative, as the import would have stored it. A row with a further finding has no negatives | An absent label as missing: one patient would turn all other rows into negatives. A further finding as negative: `pleural_effusion` would be negative for `effusion` |
| Attributes | The images are in no group | A refusal by the header: DICOM files have none in common, and 0.5.0 has not stored it |
| Moved patients | They are left out, and their earlier rows stay in the record | A refusal if most patients have moved: one patient still decides at the threshold |

Other fractions are an option and move many patients, so they are still refused, now whatever the records are. Like the fractions themselves, that applies only if IDs have decided both imports' splits.

A job may now have read only part of a logged import. So a site without its record accepts a logged import only if no other one is missing from the record.

**Cost.** A job with subgroups spends its budget even if no site has the attribute. A misspelled label no longer gets a refusal from such a site. While patients are left out, each computation copies the features.

**What cannot be fixed.** An import up to 0.5.0 has not stored where its labels are from. A table of columns with only `mass`, and a table of findings in which only `mass` occurs, give the same data set D.
One more patient with `hernia` turns the second into D', which a table with both columns gives too. D' must count its rows as negative for `hernia`, and D as a table of columns must not. So one patient changes all rows,
unless the site refuses every such import or reports wrong negatives. A new import ends that.
The premise was checked with 0.5.0's own command, on 20 images: both tables gave the same bytes in all nine arrays and in `cache.sqlite`, and manifests that differed only in the random revision.
Refusing every unconfirmed import of 0.5.0 in new jobs would close it, and would also stop each site with a table of columns or an archive until it runs a command.

`data upgrade --confirm-negatives` made such a data set's labels public: its refusals listed them again. A confirmed import now keeps them out of every text.

**Rows that name every label.** The value of an absent label was first inferred from a row's stored labels. `mass|not read` and `mass` are both `[1]` in a table of one finding, and `mass?` and `not read` both `[-1]`,
so one patient with a second finding changed those rows. The import now stores each row's value for an absent label, `absent_labels`, after the policy, the map and the vote. That costs one byte per image.
`test_finding_of_one_patient_changes_no_row_that_has_every_label` shows it.

One removed patient also [decided whether new patients were read](removed-patient-decided-new-patients.md).

**Tests.** `tests/datasets/test_label_alignment.py`, `tests/learning/privacy/test_patients.py`, `test_finding_of_one_patient_decides_no_refusal_of_a_training_job`, `test_value_of_one_image_decides_no_refusal_of_subgroups`,
and the planted bug `moved_patients_are_read` in `tests/simulation/test_site_records.py`.
