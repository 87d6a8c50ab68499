# A plug-in's global variables outlived its object

**Found** by an independent test of the clients, by a model.

- With a network at the top level of its file, a second `simulate_job` started from the first one's trained parameters. One job had an AUC of 0.54, and then of 0.92.
- With privacy, a plug-in that cached its examples in a global variable trained on the random timing records for the whole job.

Simulated hospitals also shared such a cache, so all trained on the first one's records.

**Cause.** Loading a plug-in again called its factory, but kept its Python module unless a file had been [edited](simulation-of-an-edited-module.md).

**Fix.** Each load imports the plug-in's top-level package anew, with the packages beside it unless it is installed. Simulated hospitals have
[processes of their own](simulated-hospitals-shared-a-process.md).

**Rejected.** A new process after the timing would import its libraries during the first real call, which would then be late.

**Cost.** Top-level code runs once more per private job. State in other installed libraries, or in a package with an extension module, survives the timing.

**Tests.** `test_no_simulated_hospital_shares_the_global_variables_of_a_plugin` and `test_random_records_stay_in_no_global_variable`.
