# A new import moved patients between splits

**Found by** an independent test of a site's controls, by a model. After an import with `--test-fraction 0.3` during a job, patients reached epsilon 9.58 while the status said 7.79.

**Cause.** Each split has the whole budget, and nothing recorded which patients a split had held. The lifetime budget assumed fixed splits too.

| Option | Verdict |
|---|---|
| Refuse any changed data set | Sites add images during a job of weeks. |
| After any change, charge every split the highest cost | Sound, but every site that adds images would lose its test round. |
| Store a hash of each patient ID | A data set deliberately has none. |
| **Recognize rows by a digest of their features** | Chosen. |

**Fix.** `patient-splits.msgpack` has each row's digest, split and patient number. If a known row has another split, or known rows are grouped into other patients, the hospital refuses the job until
the earlier import is repeated. So it does if a new patient could be a removed one in another split. The lifetime cost is the sum of each job's most expensive split.

At first such an import merged the splits instead: each was charged the job's highest cost. The first version did that for any removed row. An independent test of the clients, by a model, showed that two of 12 sites that each removed one image left the whole test round almost no weight.
Removed rows are now remembered for the job. The manifest also records the fractions if IDs alone have decided the splits, and equal fractions move nobody.

That went too far, as an independent check of the spent epsilon, by a model, showed. Images without IDs change their split when they are converted to JPEG, and so do images with new pseudonyms.
Equal fractions now count only if every image has an ID and most known rows remain. The same check lost the record with the disk. Comparing the import's time with the job's start helped only in part, and a merge was
lost with the ledger, so [the log now names the imports](costs-lost-with-a-ledger.md). It names none for the rounds of an earlier release, so a site that those list refuses a data set that this release has imported.

The job now [leaves such patients out](one-patient-decided-a-refusal.md) instead of being refused, and [the splits' costs decide about new patients](removed-patient-decided-new-patients.md).

**Cost.** 13 bytes per image, and one pass over the features after a start. The first start after an upgrade trusts a data set of an earlier release. A few patients whose IDs and images all change count as new ones:
nothing tells them from new patients, and a refusal of every import that both removes and adds patients would exclude a site for one withdrawn consent.

**Tests.** `tests/learning/privacy/test_patients.py`, `test_lifetime_cost_adds_up_each_jobs_most_expensive_split`.
