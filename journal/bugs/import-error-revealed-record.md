# One record could make a plug-in's failure public

**Found by** an independent test of the privacy promises, by a model. A trainer imported a decoder only for a file that needed it. With one such patient, the operators saw
`ModuleNotFoundError`, and the site was in 0 of 4 rounds of a private job.

**Cause.** Any `ImportError` during the loading counted as "not installed", although the loading runs code that may read records.

**Fix.** With privacy, no error of a computation is raised. The daemon checks the installation without running any of the plug-in's code: its module, and those that the first statements of its file import.
Telling the module's import from the factory's call would not do, since a module can read records too. A check in a trainer process would have added to the signed duration.

Without privacy, the leader got the text of a `TrainerError`, a module's name, and the shape of a prediction, which is the number of rows. It now gets the kind of failure.

**Cost.** In a private job, a module that is imported later, or a missing factory, shows only in the site's own status and in the noised failure signal.

**Tests.** `test_import_that_fails_or_hangs_on_a_record_gives_noise` and `test_failure_without_privacy_names_only_its_kind`.
