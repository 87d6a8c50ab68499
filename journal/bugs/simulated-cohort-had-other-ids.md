# A simulated cohort's plug-ins had other hospital IDs

**Found by** an independent test of the clients, by a model. Flower clients of the hospitals 12 to 23 of 24 read the partitions 0 to 11 of 12, which are the whole roster's data.

**Cause.** [The selection of the cohort](simulation-ignored-the-cohort.md) numbered its sites from 0.

**Fix.** Each plug-in has its hospital's ID. `num-partitions` is the number of simulated hospitals, or the cohort's highest ID plus 1 if that is more.

**Cost.** None.

**Test.** `test_simulated_flower_clients_have_the_ids_of_the_cohort`.
