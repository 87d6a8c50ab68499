# A further label of an import of 0.5.0 decided a refusal

**Found by** an [independent check](../decisions/check-of-patient-ids-and-splits.md#the-proof-about-imports-of-050) of a proof, by a model.

**How it showed.** 0.5.0 imported 20 rows of `mass` and `normal` without `--label`. The site joined a job with the label `mass`, and refused it after one more patient with `hernia`. The coordinators see each refusal.

**Cause.** An earlier import has not stored whether its labels are from the records, so they had to equal the job's.

**Fix.** A site joins if such an import has each label of the job. A row that is positive for a further label loses its negatives, since that may be a subtype; the site's own status says so.
With 0.5.0's two imports, both now give 10 cases and 10 negatives, and the further row is missing.

A table of columns loses true negatives in that way, which is why the fix was first not built. Two cases avoid that, and no record decides either:

- 0.5.0 sorted the labels that it took from the records. Another order is from `--label`, an archive or NIH's layout, and is refused as before.
- After `data upgrade --confirm-negatives`, every row keeps its values.

**Rejected.** Keeping all negatives: `covid` would become a negative for `pneumonia` without any notice. Dropping them also for a missing further label, as with new imports:
one patient's new column is missing in rows such as `mass?|not read` with `--uncertain negative`, which would change those.

**Cost.** An unconfirmed table of columns with further labels, which was refused, now takes part with fewer and easier negatives. A job with a label that the import lacks [remains a limit](../decisions/check-of-negatives-and-new-patients.md#imports-of-050).

**Tests.** `test_finding_of_one_patient_decides_no_refusal_of_a_training_job` and the two before it.
