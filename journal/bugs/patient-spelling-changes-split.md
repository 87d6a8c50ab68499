# Another spelling of a patient ID spent a second budget

**Found by** an independent test of the clients, by a model. An import during a job replaced a patient's only image, and had the ID in NFC instead of NFD.
The patient moved from the train to the test split and reached epsilon 10.4, while the site showed 7.79 of 8. Full-width letters, invisible characters and `1.0e+01` for `10` did the same.

**Cause.** An ID with one spelling is hashed as it is written, which keeps the splits of earlier releases. The patient record took equal fractions as proof that equal IDs keep their split.

**Fix.** An import records its fractions only if every patient has the split of their ID's canonical form. Two imports with equal fractions then agree on every ID.

**Rejected.** Hashing the canonical form would move those patients at their next import, and so test a model on its training patients.

**Cost.** A site with such an ID waits for the next job if an import both removes patients and adds others to another split.

**Test.** `test_record_detects_that_another_spelling_of_an_id_has_moved_its_patient`.
