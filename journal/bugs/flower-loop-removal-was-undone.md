# A value that a Flower server's loop removes came back in later rounds

**Found by** a check of the fixes to Flower configurations, by a model that did not write them, before the release.

**Cause.** Later rounds take the strategy's configuration, and applied only what the server's loop had added to the first one.

**Fix.** The keys and records that the strategy returned for the first round, and that were not sent, are removed from every round.

**Test.** `test_values_and_records_that_the_servers_loop_removes_stay_removed`.
