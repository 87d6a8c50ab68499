# A moved plug-in directory stopped a running job

**Found by** an independent test of the clients and connectors, by a model, and repeated on 12 hospitals.

**How it showed.** After the move and the end of each plug-in's process, the job stayed at round 4 of 30.

**Cause.** Pinning replaced a file's content, but the import still had to find the file. A changed symbolic link also led to paths that were not pinned, so its code reached the job.

**Fix.** The worker finds pinned modules, packages and `pyproject.toml` without their files, and pins the target of the plug-in's path. The installation is checked only before a job's first process.
That condition does not look at the pinned sources, since records may decide whether an import has succeeded. Data files and modules that the job has not yet imported must still exist.

**Wrong guess.** The first version also pinned in `simulate_job`, whose process outlives its jobs.

**Test.** `test_pinned_sources_outlive_their_directory` in `tests/learning/plugins/test_module_cache.py`.
