# With the graph scheme, a hub's removal stopped rounds without a notice

**Found** by an independent test of the operator's tools, by a model. With three hubs and `graph_degree = 3`, one removal left only a
key shortage in the status.

**Cause.** `member remove` compared the remaining hubs with the collusion threshold alone, while `init` also checked the degree.

**Fix.** Both use `compute_min_hub_count`. It costs nothing. The rounds [still stop](hub-cannot-be-replaced.md).

**Test.** `test_removal_says_when_too_few_hubs_remain_for_the_graph_scheme`.

**Superseded.** [`graph` now accepts no hubs](../decisions/hubs-in-the-roster.md), and this fix and its test are gone.
