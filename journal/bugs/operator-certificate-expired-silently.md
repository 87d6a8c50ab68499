# An operator's own certificate expired without a warning

**Found** by an independent test of the operator's tools, by a model. The status was healthy until the expiry, and then every command said that no coordinator answers.

**Cause.** The status covers the roster's nodes, and a server refuses an expired certificate by closing the connection.

**Fix.** Loading an operator's bundle warns from 30 days before its expiry, and names the expiry afterwards.

**Limit.** The warning goes to that operator's standard error, and is not part of the health verdict.

**Test.** `test_operator_is_warned_of_its_own_certificate`.
