# A Flower model was validated only at the hospital IDs of its training

**Found by** an independent test of the clients and connectors, by a model, on 22 hospitals.

**How it showed.** `job evaluate` of a model from 11 hospitals reported an AUC of 0.92 "of 22 hospitals", where the exact one was about 0.8. The client failed at the 11 higher IDs, which sent only noise.
`--set trainer_options.num-partitions=22` was refused, since the model is evaluated as it is.

**Cause.** `job start` stores the roster's size as `num-partitions`. An evaluation and `--same-settings` inherit it, so `partition-id` could exceed it.

**Fix.** A value that equals the initial model's, and that an ID of the cohort reaches, gives way to the roster's. A sufficient one stays, so that a continuation keeps its partitions. No hospital failed in the same run.

**Test.** `test_each_hospital_has_a_partition_in_a_job_from_a_flower_model` in `tests/operations/test_inherited_settings.py`.
