# An updated job lost its best version or its test

**Found by** independent tests by models, of the rounds, of a researcher's work and of the clients.

- With two rounds left after `job update`, `export --best` returned a version that validation had rejected. With one, the job ended without a test.
- In an extended job the last evaluation was undefined, and the unjudged latest version replaced the best one.
- After the first fix, that job's new calibration and test, with almost no budget, replaced those of the unchanged best version by noise.
- Changed `trainer_options` gave earlier versions another meaning, or another size, after which every site sent noise.

**Cause.** The final rounds took the best version only directly after a defined evaluation, and an update could set any `rounds` and any options.

**Fix.** An update must leave room for an evaluation, the calibration and the test; `job update` adds the one or two missing rounds and says so. The final rounds take the latest version only if it is the best, or no evaluation was ever defined.
If the best version already has a test, the last two rounds train instead. `trainer_options` cannot change. Telling a learning rate from an option that changes the function would need the command to run code that the job names.

**Cost.** Other options need a new job, with `--weights`. If an extended private job finds a new best version, its test has only the little budget that is left.

**Tests.** `tests/learning/test_job_updates.py`. `test_extended_job_keeps_its_calibration_only_for_the_calibrated_version` replaces a test that expected the unjudged version.
