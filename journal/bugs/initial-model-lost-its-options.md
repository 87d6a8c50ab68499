# `--initial-model` dropped the model's `trainer_options`

**Found by** an independent test of the clients and connectors, by a model, and repeated on 12 hospitals.

**How it showed.** A plug-in's option set the sign of its scores. Continued without `--same-settings`, the model ran with the other sign and had an AUC of 0.08.

**Cause.** Only the shapes of the tensors were compared, and an option can change what they mean.

**Fix.** The job takes each option that it omits from the model, and the command names them. A Flower server's schedule is recorded anew.

**Rejected.** A refusal would stop continuations whose options do not matter. The cost: to undo an option, a job must now set its default value.

**Test.** `test_job_from_a_model_takes_the_trainer_options_that_it_omits` in `tests/operations/test_inherited_settings.py`.
