# At a hospital, `client_fn` ran before the fork

**Found by** a model, whose test of [another fix](plugin-state-lost-during-a-job.md) failed for this reason. On real processes, a `client_fn` with `multiprocessing.set_start_method` then failed in every `fit`.

**Cause.** A hospital compares the parameter count when it loads a plug-in. That created a client in the process that each call forks. The tests of [the forks](flower-client-function-ran-once.md) had no hospital's context, and so skipped the comparison.

**Fix.** A trainer with a process per call skips it. Each call already compares the arrays with the job's.

**Cost.** Without privacy, other arrays are reported at the first call instead of at loading.

**Tests.** Those of `tests/learning/plugins/test_forking.py`, which now have a hospital's context.
