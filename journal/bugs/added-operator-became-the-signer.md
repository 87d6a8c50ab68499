# An added operator became the signer

**Found** by an independent test of the operator's tools, by a model. After `member add-operator DIR ada`, commands on `DIR` signed as ada instead of admin.

**Cause.** Among bundles with equal access, the first by name was chosen.

**Fix.** The order is that of the federation file's `operators`, and then of the roster's key record. No stored format changes.

**Cost.** A file whose `operators` are not sorted changes its signer once. Operators that 0.3.0 or earlier has added stay ordered by name.
Without `authority/`, an original operator whose key was replaced counts as added at that time.

**Tests.** `test_added_operator_does_not_become_the_signer` and `test_signer_changes_only_when_it_is_removed`.
