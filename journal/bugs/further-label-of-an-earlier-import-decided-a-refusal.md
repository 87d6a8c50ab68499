# A further label of an import of 0.5.0 decides a refusal

**Found by** an [independent check](../decisions/check-of-patient-ids-and-splits.md#the-proof-about-imports-of-050) of a proof, by a model. **Open.**

**How it showed.** 0.5.0 imported 20 rows of `mass` and `normal` without `--label`. The site joined a job with the label `mass`, and refused it after one more patient with `hernia`. The coordinators see each refusal.

**Cause.** An earlier import has not stored whether its labels are from the records, so they must equal the job's.

**A fix that was undone.** A site joined if such an import had sorted labels, and each of the job's. A row that was positive for a further label lost its negatives, since that may be a subtype, unless the import was confirmed.

But 0.5.0 also sorted the labels of a table of columns, such as CheXpert's. In an independent test, by a model, 12 hospitals had such an import with `edema`, `pneumonia` and `support_devices`.
`job evaluate` gave a model of `pneumonia` an AUC of 0.990 (0.985 to 0.993), and no remark. With all negatives, `predict` gave 0.96, 0.70 and 0.79 on the three splits. Training read the same rows.
The refusal shows only that the labels differ, and names the remedy, so it is the smaller fault.

**Rejected.** Keeping all negatives: `covid` would become a negative for `pneumonia` without any notice. A job with a label that the import lacks [remains a limit](../decisions/check-of-negatives-and-new-patients.md#imports-of-050).

**Tests.** A case of `test_finding_of_one_patient_decides_no_refusal_of_a_training_job`, an expected failure. So is `test_finding_of_one_patient_changes_the_count_of_an_earlier_import_by_one_patient`, for a count.
