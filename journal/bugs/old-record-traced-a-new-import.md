# An old disk accepted an import that moved patients

**Found by** an independent test of the budget fixes, by a model. A site added training patients, returned to an earlier disk, and imported them into `test`. They reached epsilon 10.0 of 8.

**Cause.** [The record of patients](reimport-moves-patients.md) counted if it shared any import with the log. An old one lacks the patients of later imports, so they looked new.

**Fix.** A site reads a data set only if the log names it, or if its record covers every import that the log names. Two more records were incomplete in the same way, and now admit no new import:
that of a site which the job has read under a former ID, and that of a job to which a recovery returns, whose removed rows the next job has dropped.

**Rejected.** The leader could tell a site that has joined again the imports of every ID that has read its data set. The partitions of one import share a revision, so it would get other sites' imports too.

**Cost.** Such a site adds no images until the next job.

**Tests.** `test_old_record_accepts_only_logged_imports` and the two after it in `tests/learning/privacy/test_patients.py`.
