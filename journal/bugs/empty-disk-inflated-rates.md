# A coordinator with an empty disk inflated the rates of rounds

**Found** by an independent test of the connectors, by a model, with Prometheus.

**Cause.** It exported the log's totals as 0 until it had copied the log. Prometheus took that for a reset, and the copy for new rounds.

**Fix.** A replica exports those counters only once it has caught up.

**Cost.** They are absent while no coordinator has had a leader since its start.

**Test.** `test_counter_of_saved_rounds_does_not_fall_at_a_replica_with_an_empty_disk`.
