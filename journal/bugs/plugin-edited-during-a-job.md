# A late process loaded a plug-in that was edited during its job

**Found** as a lead by an independent test of the clients, by a model, and confirmed by the tests below. With privacy, a hospital trained the old code and
scored with the new one. A restart after a failed call also switched the code in the middle of a job.

**Cause.** Each process read the source files when it started.

**Fix.** A process returns the content of each file that it has imported, and the hospital passes that to the job's later processes. They log a file that has changed.
Starting the prediction process early was rejected, since it would not cover restarts.

**Cost.** The repair of a plug-in that has loaded needs a restart of the hospital, or a new job. A restarted hospital reads the files again. Installed packages, data files and
modules that no successful call has imported are always read from disk.

**Tests.** `test_prediction_process_runs_the_code_that_training_has_loaded` and `test_restarted_process_keeps_a_module_that_a_method_has_imported`.
