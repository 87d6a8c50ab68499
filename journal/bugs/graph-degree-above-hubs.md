# A sparse graph with fewer hubs than its degree stopped all rounds

**Found** as a lead by an independent test of the operator's tools, by a model. With 11 hubs of 14 hospitals and `graph_degree = 11`,
one hub's removal stopped all rounds on real processes, and `member remove` did not say so.

**Cause.** A site outside the hubs had fewer links than the degree. The 10 hubs and one other site still formed a complete graph of
`min_participants`, but the planner tried that only if few hospitals were ready.

**Fix.** It plans a complete graph whenever no sparse one exists. Hospitals check its connectivity as before. The same run now continues.

The first version never included one of six sites: if only one fits a round, several are overdue, and the planner did not rank those.
It now keeps the one that has waited longest.

**Cost.** Such a round has only one site outside the hubs. An independent test, by a model, showed that a hub's outage has the same effect: a job's last rounds
and its test had 11 of 15 connected sites, where the leader had waited before. The planner cannot tell an absent hub from a removed one. The fix stays, since the earlier stall
was permanent; `test_outage_of_a_hub_excludes_no_other_hospital_from_a_graph` is an expected failure.

**Test.** `test_graph_is_complete_if_fewer_hubs_than_its_degree_remain`.

**Superseded.** [`graph` now accepts no hubs](../decisions/hubs-in-the-roster.md), and this fix and its test are gone.
