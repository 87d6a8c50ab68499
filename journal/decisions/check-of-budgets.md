# A check of the fixes to the budgets and to what leaves a site

By a model that did not write the change, on real processes.

## Found and fixed

- [A return from a spare bundle](../bugs/return-from-spare-forgot-its-uploads.md), and [two gaps in the check for pseudonyms](../bugs/pseudonym-check-had-two-gaps.md).
- Regressions: [a rehearsal before its tenth copy](../bugs/rehearsal-took-budget-of-running-site.md), and [a plug-in that extends the search path](../bugs/installed-plug-in-was-refused.md).

## What held

- A spare bundle without a removal, also outside the first job's cohort, joins no second job.
- Two federations with stable IDs left out exactly the 100 and 250 patients whom the other had read, also with one of them on 0.5.0.
- A plug-in's `ValueError` on one record shows nowhere. One import [erases an earlier cache's hashes](../bugs/cache-held-unkeyed-patient-ids.md).
- `--same-settings` runs no code from the model file. By reading, no other command does.

## Left open, each with an expected failure

| Fault | Why it was not fixed |
|---|---|
| One patient decides a refusal of subgroups, or of an import during a job | A fix changes who contributes: empty groups, or a selection that leaves the moved patients out |
| One finding decides whether an import up to 0.5.0 has negatives in a count's totals | That import does not say whether an absent label is negative or unread. A new one does |
| Two simultaneous admissions are both refused | Nothing is overspent. To withdraw one, a site must know that it has not uploaded yet, across a restart |
| A member that was added before the upgrade counts as one of an earlier cohort | No record has that cohort, and assuming the worst would refuse every later job without privacy |

## Changed tests

| Test | Verdict |
|---|---|
| The rehearsal has 12 hospitals for 3 | Right: three with a job each are spare bundles. It missed a late hospital, which now has a test |
| `test_id_issued_before_the_first_copy_needs_former_hospital_ids` is removed | Right: it asserted the bug. Its case with a former ID has its own test |
| The case `os:missing` is removed | Right, since a record can decide whether a module defines a name. It had no replacement, and now must give noise |
| The cache's row | Stricter. It did not check a new cache, which another test now does |
| The text for subgroups | As strict |
| The plug-in of `test_datasets` is an installed one | As strict |
| The histories' imports have aliases | As strict for new imports. One without them has its own test |
