# `simulate_job` ignored `hospital_ids`

**Found by** an independent test of the researchers' clients, by a model. A cohort of 12 was simulated with 40 hospitals, and so with far less noise than it would have.

**Fix.** The number of hospitals defaults to the cohort's size. Of more hospitals, only the cohort's train.

**Test.** `test_simulation_trains_only_the_cohort`.
