# An image whose finding was `pending` was a negative

**Found** as a lead by an independent test of the clients, by a model.

**Cause.** Any text in a column of findings is a finding, and rules out the others. Only `missing` and `unknown` meant that nobody
has read the image.

**Fix.** The usual English words for that now give missing labels.

**Cost.** A list of words cannot be complete. Another word still counts as a finding.

**Test.** `test_image_that_nobody_has_read_is_no_negative`.

**The first fix** applied to every column, so a status column of `pending` became a label. An independent test of it, by a model,
found that (`test_column_of_a_pending_review_is_no_label`).
