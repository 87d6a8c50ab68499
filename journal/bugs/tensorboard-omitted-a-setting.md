# TensorBoard omitted the setting in which two runs differ

**Found by** an independent test of the inputs and connectors, by a model.

**Cause.** Each run had an experiment summary with its own keys, and TensorBoard takes all columns from the first such summary.

**Fix.** No run has one, so TensorBoard infers the columns from all runs. A run that an earlier release wrote keeps its summary until it is written again.

**Test.** `test_tensorboard_run_has_its_settings_and_fixes_no_columns_for_other_runs`.
