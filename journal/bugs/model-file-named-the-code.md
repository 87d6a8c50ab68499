# A model file chose the code that `job start` ran

**Found by** an independent test of the researchers' clients, by a model. `job start --initial-model FILE --same-settings` imported the trainer that the file names, as the operator, even with `--dry-run`.

**Cause.** The option copied all job keys from the file, and `job start` took `trainer` as the user's word. Every other command that reads a model asks for `--trainer`.

**Fix.** So does this one; a `trainer` in the job file or in `--set` counts too. The printed continuation of a job names its trainer, so it still runs as printed.
Accepting any trainer that an earlier job of the federation had would have broken no script, but a relative path can mean other code in another directory.

**Cost.** A script that continues a plug-in's job needs `--trainer`.

**Test.** `test_model_file_runs_only_the_trainer_that_the_user_names`.
