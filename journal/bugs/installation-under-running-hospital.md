# An installation under a running hospital spoiled rounds

**Found by** an independent test of the upgrade from 0.5.0, by a model. The package's files were replaced under 11 running hospitals, and their job then reached its test round.
All sent only noise, after an `ImportError`, and the status stayed healthy. A later check, by another model, showed the same for every round of a plug-in, after a change to the arguments of its process.

**Cause.** A hospital imported `learning.final.fitting` at its first test round, because SciPy would slow its start. The new file then met the old modules in memory.
A plug-in's process also starts from the installed files. Under privacy, any failure of a computation gives noise, since it may depend on a patient.

**Fix.** `PYTHONPROFILEIMPORTTIME` listed what each role imported after its start, during a job with a test round, scrapes and a backup. Outside the standard library, that was `fitting` with SciPy,
the hospital's metrics, `numpy.ma` and `numpy.random`. Daemons now import them at their start.

A plug-in's process cannot start early, since a failure replaces it. So a hospital hashes the files of `padsum.learning` before and after each computation with a plug-in.
If they differ from those of its start, it uploads nothing to that job, and the status says to restart it. Checking only when a process starts was rejected, because a record can decide that.
The libraries of a plug-in are not covered: a process that fails after their replacement gives noise once, and the next one loads the new files.

**Cost.** A hospital's start takes 0.3 to 0.4 s more CPU time than the former 0.8 to 1.1 s (three runs on a shared machine). It takes 41 MB more memory, of which 25 MB are private, as it did from its first test round on. A hash takes 3 ms.
Importing SciPy late and abstaining after a change would cost neither, but would stop the job's test round until the restart.

**A running 0.5.0** imports the new `fitting.py`, whatever this release does at its own start. The file cannot make it abstain, since 0.5.0 turns every `Exception` there into noise.
So the file now works with the modules of 0.5.0: it imports only their names, and takes a `FinalSum` without `model_format` as one of format 6. A first attempt had dropped that fallback, because it serves only such a process.
With the package replaced under 12 running hospitals of 0.5.0, a job had no test AUC before the fix, and 0.89 after it. The messages to a plug-in's process are compatible, and a plug-in's job logged no error.

**Tests.** `tests/hospital/test_loaded_code.py`.
