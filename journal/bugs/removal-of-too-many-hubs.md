# `member remove` did not say that too few hubs remain

**Found** by an independent test of the operator's tools, by a model. Removing two of three hubs stopped all rounds without a message.

**Cause.** The command compared the roster only with `min_participants`.

**Fix.** It also compares the remaining hubs with the collusion threshold. It does not refuse, because a compromised hub must be removable.

**Limit.** The message follows the removal, and hubs are [not always replaced](hub-cannot-be-replaced.md).

**Test.** `test_removal_says_when_too_few_hubs_remain`.
