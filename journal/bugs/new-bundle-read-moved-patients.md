# A new bundle read the patients whom the former one had left out

**Found by** an independent check of the fixes to the sites' budgets, by a model.

**How it showed.** An import during a job moved 34 of 400 patients to another split, and the site left them out. Its bundle was then replaced by `member add --new-site`. The new one trained on the 19 that the job had had in its validation or test split.
Each split has the whole budget, so such a patient can bear it twice.

**Cause.** Since [a job leaves moved patients out](one-patient-decided-a-refusal.md), a logged import may have been read only in part. A site without its record accepts one only if the job has read no other.
`JobAccepted` tells a new hospital ID only of its present import, which so looked like the only one.

**Fix.** The site also counts the imports in the log's costs, which include those of its former IDs. A leader of 0.5.0 sends them too.

**Cost.** If the job has read two imports, a new bundle needs the former one's `patient-splits` file, or awaits the next job.

**Test.** `test_import_that_a_former_id_has_read_in_part_needs_its_record` in `tests/learning/privacy/test_patients.py`.
