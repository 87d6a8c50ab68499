# A model's inherited option made `job start` run a file

**Found by** an independent test of [that inheritance](initial-model-lost-its-options.md), by a model, on 12 hospitals.

**How it showed.** A plug-in ran the script that one of its options named. `job start --initial-model`, even with `--dry-run`, ran the script of the model file, which the operator had not named.
After that file was deleted, the command failed, where 0.5.0 had used the plug-in's default.

**Cause.** Every omitted option was inherited, and the plug-in runs at the operator's before the job is shown.

**Fix.** Only Booleans, numbers and single words that name no file in the working directory are inherited. The command names the other options.

**Rejected.** No text at all: `activation = "tanh"` decides what the parameters mean. A refusal: it stops scripts that work with 0.5.0.

**Left as in 0.5.0.** `--same-settings`, `job evaluate` and `predict` give the named trainer all of the model's options, since that is their purpose.

**Test.** `test_job_from_a_model_takes_no_path_from_it` in `tests/operations/test_inherited_settings.py`.
