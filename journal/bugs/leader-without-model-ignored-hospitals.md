# A leader without a model ignored the hospitals' log entries

**Found** by an independent test of restores, by a model. After `restore --allow-incomplete-model`, the status waited for two hospitals while all 12 ran.
`padsum recover` listed neither the pause nor the lowered epsilon that they held.

**Cause.** Hospitals show their entries when no coordinator leads, or in a session. A leader that cannot rebuild its model opens none.

**Fix.** Such a leader asks for them too.

**Cost.** One small message per hospital and beacon while the model is missing.

**Tests.** `test_leader_without_a_model_asks_hospitals_for_their_entries`, and `test_job_without_any_model_is_discarded_and_its_cost_stays_spent` for the listing.
