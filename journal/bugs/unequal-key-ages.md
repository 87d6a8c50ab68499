# The two ends of a link expired its key at different times

**Found** by an independent test of the key sources, by a model. With different `max_key_age_s` at the two ends, rounds were
abandoned and then none opened.

**Cause.** The end with the shorter remaining lifetime destroyed its copies and did not say so. The sender masked with that key,
and drew no replacement.

**Fix.** Each end states its lifetime in the link's messages, and both use the lower one. A relay that forges the value can only
destroy key.

**Cost.** One more field in a link's state.

**Test.** `test_key_that_the_end_with_the_shorter_lifetime_has_destroyed_is_no_stock`.
