# A valid read-only operator hid another's expired certificate

**Found** by an independent test of the operator's tools, by a model. Commands on the federation's directory silently acted as the
read-only operator: `job pause` failed, and `member remove` stayed unpublished.

**Cause.** The choice among the bundles ranks validity above access, and only the chosen bundle gave a warning.

**Fix.** The bundle that would have been chosen but for its expiry warns too. The choice is unchanged, so `status` still works.

**Cost.** The warning repeats until that operator is renewed or removed.

**Test.** `test_expired_operator_is_named_although_a_read_only_one_is_chosen`.
