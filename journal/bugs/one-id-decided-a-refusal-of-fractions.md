# One patient decided whether other fractions were refused

**Found by** an independent check of the imports, by a model. On 12 real hospitals, a site imported its patients again during a job, with other split fractions, and the operators saw its refusal.
With one more patient, whose ID had a combining accent, they saw none.

**Cause.** The refusal compared `split_fractions`, which an import omits if one ID's spelling changes its split, or if one row names a split.

**Fix.** An import also stores its two options as `requested_fractions`, and the record compares those. The first plan was to store `split_fractions` always. But a daemon of 0.5.0 can read a new import, and takes that field as proof that nobody has moved.

**Cost.** Other fractions are also refused with a `split` column, or without IDs. An import up to 0.5.0 has only `split_fractions`.

**Test.** `test_one_patient_does_not_decide_whether_other_fractions_are_refused`.
