# The advised `member publish` did not publish a removal

**Found** by an independent test of the operator's tools, by a model. After a removal during an outage, the error said to publish with an operator's bundle. On another machine, that
reported a committed roster, and the removed hospital stayed in the rounds.

**Cause.** A bundle publishes its own `roster.json`, and neither message said so.

**Fix.** The error names the command for the authority's directory, and the file to copy for any other bundle. A bundle's publication says that it covers no later version.

**Rejected.** An error if the bundle's roster is already committed: the command must stay safe to repeat, and neither the bundle nor the cluster can know that the authority has a later one.

**Test.** `test_advice_after_an_outage_publishes_the_removal_from_another_machine`.
