# A repeated study call gets a result from before the sites' new imports

**Found by** an independent test of [the record of a study](study-call-got-an-old-result.md), by a model, on 12 hospitals.

**How it showed.** `api.count_cases` timed out, and its job finished. All sites then imported 30 patients in place of 500. The same call gave 12 hospitals with enough cases, and its warning about an interrupted command. The next call gave 0.

**Cause.** The operator could not see an import, so only the age of four days and the cohort ended a record.

**Fix.** A site's budget report, whose further fields 0.5.0 ignores, has the random revision of each loaded data set. A status that names a job has those, and the imports that the log says the job has read.
A finished study answers no repetition if a connected hospital of its cohort has another import than the study has read there. For a hospital that took no part, as after a refusal,
the import at the study's start counts, which the call stores in its record. A revision depends on no patient, and the leader already got it with each job.

**Rejected.**

- A shorter age only narrows the window, and spends a second budget after a weekend. Never reusing a finished study restores [the second budget](repeated-study-call-spent-twice.md).
- The time of a site's last import depends on its clock, and misses a data set that was prepared earlier in another directory.
- The imports at the start alone would spend a second budget if a study had waited for the sites' imports.

**Limits.** An import counts once its hospital has loaded and reported it. Sites and leaders of 0.5.0 report none, so the four days stay. The coordinators now learn the names of all of a site's data sets.

**Tests.** `test_count_after_a_new_import_gets_no_result_of_an_interrupted_one` on 12 hospitals, and `test_finished_study_answers_no_call_after_a_new_import`.
The first was an expected failure, and passed unchanged with the fix. It now waits for the sites' reports, and also checks a repetition without an import.
