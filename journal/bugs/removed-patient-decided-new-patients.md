# One removed patient decided whether a job read new patients

**Found by** an independent test of the sites' decisions, by a model. On 12 real hospitals, an import during a job added 70 train and 30 test patients. The job read those 30, unless the import had also removed one train patient. The noise does not hide 30 patients.

**Cause.** A new patient may be a removed one with other images, and so have a second budget. The site therefore left out new patients if another split had lost one, and made an exception for IDs if most images remained and none had moved. One patient decided each of those conditions.

| Option | Verdict |
|---|---|
| Always read new patients | A patient with new images and another split spends two budgets |
| Read them if IDs and equal fractions decide the splits | New pseudonyms do the same, and one ID's spelling decides whether the fractions are recorded |
| Never read new patients | Sound, but sites add images during a job of weeks |
| **Read them in the train split, while it has cost as much as any other** | Chosen |

**Fix.** The ledger decides, which no record affects. A new patient has cost at most the most expensive split, so after joining that one they never cost more than it.
In jobs of 12, 40, 100 and 200 rounds, the train split was the most expensive one at every round, so new train patients are read. That now also holds if all images have changed.

The first draft let a removed patient return to any split. Between two imports, their other images could then have been read in the train split. So a patient whom the last import lacked is new,
and so is every patient if the record lacks an import that the log names. The draft also opened any most expensive split, and a lost ledger then opened all three.

**Cost.** New validation and test patients wait for the next job, also after an import that removes nobody. While any are left out, each computation copies the features.
After the restore of a record that lacks a later import, the site has no validation or test patients in that job. The costs are compared at each import and restart, and not in between.

**Also fixed,** from the leads of an independent test of the privacy promises:

- An image that one import removed, and the next restored as another patient's, was not seen as regrouped, so one person had two patients' weight. A removed row now stays with its patient.
- A MemoryError while the remaining rows were copied was reported in clear, although one patient can decide whether they are copied. The site now sends only noise.

**Tests.** In `tests/learning/privacy/test_patients.py`: `test_one_patient_does_not_decide_whether_new_patients_are_read`, `test_patient_with_new_images_in_any_split_costs_at_most_the_most_expensive_split`,
`test_removed_image_that_returns_as_another_patients_is_left_out` and `test_lack_of_memory_for_the_remaining_rows_gives_only_noise`.
