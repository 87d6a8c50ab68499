# A repeated study call gets a result from before the sites' new imports

**Found by** an independent test of [the record of a study](study-call-got-an-old-result.md), by a model, on 12 hospitals. **Open.**

**How it showed.** `api.count_cases` timed out, and its job finished. All sites then imported 30 patients in place of 500. The same call gave 12 hospitals with enough cases, and its warning about an interrupted command. The next call gave 0.

**Cause.** The operator cannot see an import, so only the age of four days and the cohort end a record.

**Considered, not built.** A shorter age only narrows the window, and spends a second budget after a weekend. Never reusing a finished study restores [the second budget](repeated-study-call-spent-twice.md).
Sites could report the time of their last import, so the bug can be fixed. That needs a new field in the protocol and the status, and was left for lack of time.

**Test.** `test_count_after_a_new_import_gets_no_result_of_an_interrupted_one` in `tests/cluster/test_study_jobs.py`, an expected failure.
