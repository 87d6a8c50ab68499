# A Unicode minus after a finding was a positive

**Found** by an independent test of the clients, by a model. `pneumonia (−)`, an en dash and a full-width question mark all gave
certain positives. So did `pneumothorax, absent on this film`.

**Cause.** Signs were matched in ASCII only, and a comma separated a finding from its negation.

**Fix.** Cells are normalized first, all dashes and `±` count as signs, and a negating word after a comma is refused. That list of
words cannot be complete; other phrases appear in the note on unused findings.

**Cost.** None.

**Test.** `test_sign_or_negation_after_a_finding_is_refused` in `tests/datasets/test_misread_input.py`.
